// Preloaded into a member and its PostgreSQL, this makes their disk slow, or makes it fail under
// the group's log. It is steered by the file "disk" beside it, which disk.rs writes.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FLUSHES_FAIL = 1, WRITES_FAIL = 2, SPILLS_FILL = 3 };
enum { STEP_MS = 100, SPILL_BYTES_MAX = 1 << 20 };

static const volatile struct { uint32_t flush_delay_ms, failure; } *disk;
// It is a link if the member has a `log_dir`.
static char log_dir[PATH_MAX];
static char spill_dir[PATH_MAX];

// As in Linux, a write that never reached the device is reported by the next flush, and only once.
static _Thread_local bool has_lost_a_write;

__attribute__((constructor)) static void attach(void) {
    Dl_info self;
    char path[PATH_MAX];
    if (!dladdr(log_dir, &self)) abort();
    int dir_length = strrchr(self.dli_fname, '/') - self.dli_fname;
    snprintf(log_dir, sizeof log_dir, "%.*s/data/log", dir_length, self.dli_fname);
    snprintf(spill_dir, sizeof spill_dir, "%.*s/data/pg/base/pgsql_tmp", dir_length, self.dli_fname);
    snprintf(path, sizeof path, "%.*s/disk", dir_length, self.dli_fname);
    int file = open(path, O_RDONLY);
    disk = mmap(NULL, sizeof *disk, PROT_READ, MAP_SHARED, file, 0);
    if (disk == MAP_FAILED) abort();
    close(file);
}

static bool suffers(uint32_t failure, int file) {
    if (disk->failure != failure) return false;
    char link[32], path[PATH_MAX] = "", real_dir[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) <= 0 || !realpath(log_dir, real_dir)) return false;
    size_t length = strlen(real_dir);
    return !strncmp(path, real_dir, length) && path[length] == '/';
}

static bool has_spilled(void) {
    DIR *dir = opendir(spill_dir);
    if (!dir) return false;
    off_t bytes = 0;
    struct stat file;
    for (struct dirent *entry; (entry = readdir(dir));)
        if (!fstatat(dirfd(dir), entry->d_name, &file, 0)) bytes += file.st_size;
    closedir(dir);
    return bytes > SPILL_BYTES_MAX;
}

int statvfs(const char *path, struct statvfs *found) {
    int (*real)(const char *, struct statvfs *) = dlsym(RTLD_NEXT, "statvfs");
    int result = real(path, found);
    if (!result && disk->failure == SPILLS_FILL && has_spilled()) found->f_bavail = 0;
    return result;
}

static int fail(void) {
    errno = EIO;
    return -1;
}

static int flush(long call, int file) {
    if (has_lost_a_write || suffers(FLUSHES_FAIL, file)) {
        has_lost_a_write = false;
        return fail();
    }
    // In steps, so that a flush that hangs ends when the disk is mended.
    for (uint32_t slept_ms = 0, ms; (ms = disk->flush_delay_ms) > slept_ms; slept_ms += STEP_MS) {
        struct timespec left = {0, (ms - slept_ms < STEP_MS ? ms - slept_ms : STEP_MS) * 1000000L};
        while (nanosleep(&left, &left)) {}
    }
    return syscall(call, file);
}

int fsync(int file) { return flush(SYS_fsync, file); }

int fdatasync(int file) { return flush(SYS_fdatasync, file); }

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (suffers(SPILLS_FILL, file) && has_spilled()) {
        errno = ENOSPC;
        return -1;
    }
    if (suffers(WRITES_FAIL, file)) {
        syscall(SYS_pwrite64, file, bytes, count / 2, offset);
        return fail();
    }
    if (suffers(FLUSHES_FAIL, file)) {
        has_lost_a_write = true;
        return count;
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}
