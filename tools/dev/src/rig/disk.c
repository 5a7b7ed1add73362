// Preloaded into a member and its PostgreSQL, this makes their disk slow, or makes it fail under
// the group's log or its tables. It is steered by the file "disk" beside it, which disk.rs writes.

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

enum { FLUSHES_FAIL = 1, WRITES_FAIL = 2, SPILLS_FILL = 3, PAGES_VANISH = 4, BLOCK_IS_BAD = 5, READS_FAIL = 6 };
enum { STEP_MS = 100, SPILL_BYTES_MAX = 1 << 20 };

static const volatile struct { uint32_t flush_delay_ms, failure; } *disk;
// It is a link if the member has a `log_dir`.
static char log_dir[PATH_MAX];
static char spill_dir[PATH_MAX];
static char own_dir[PATH_MAX];

// As in Linux, a write that never reached the device is reported by the next flush, and only once.
static _Thread_local bool has_lost_a_write;

__attribute__((constructor)) static void attach(void) {
    Dl_info self;
    char path[PATH_MAX];
    if (!dladdr(log_dir, &self)) abort();
    int dir_length = strrchr(self.dli_fname, '/') - self.dli_fname;
    snprintf(log_dir, sizeof log_dir, "%.*s/data/log", dir_length, self.dli_fname);
    snprintf(spill_dir, sizeof spill_dir, "%.*s/data/pg/base/pgsql_tmp", dir_length, self.dli_fname);
    snprintf(own_dir, sizeof own_dir, "%.*s", dir_length, self.dli_fname);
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

// Names what stands for the error that Linux keeps with a file, for whichever process asks first.
static bool name_error(int file, char path[static PATH_MAX + 64]) {
    struct stat found;
    if (disk->failure != PAGES_VANISH || fstat(file, &found)) return false;
    snprintf(path, PATH_MAX + 64, "%s/data/run/error-%ju", own_dir, (uintmax_t)found.st_ino);
    return true;
}

static bool take_error(int file) {
    char path[PATH_MAX + 64];
    return name_error(file, path) && !unlink(path);
}

// PostgreSQL writes its pages by this name, and its WAL too.
ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
    static const char text[] = "never stored";
    enum { PAGE_BYTES = 8192, SIZE_AND_VERSION_AT = 18, LAYOUT_VERSION = 4 };
    char path[PATH_MAX + 64];
    if (count == PAGE_BYTES && ((const uint16_t *)bytes)[SIZE_AND_VERSION_AT / 2] == (PAGE_BYTES | LAYOUT_VERSION)
        && name_error(file, path) && memmem(bytes, count, text, sizeof text - 1)) {
        close(open(path, O_CREAT | O_WRONLY, 0666));
        return count;
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}

int sync_file_range(int file, off64_t offset, off64_t count, unsigned flags) {
    if (flags & (SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WAIT_AFTER) && take_error(file)) return fail();
    return syscall(SYS_sync_file_range, file, offset, count, flags);
}

static int flush(long call, int file) {
    if (take_error(file)) return fail();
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

static bool has_bad_block(int file) {
    struct stat found;
    return disk && disk->failure == BLOCK_IS_BAD && !fstat(file, &found) && found.st_mode & S_ISVTX;
}

static bool meets_second_block(off64_t offset, size_t count) {
    enum { BLOCK_BYTES = 4096 };
    return offset < 2 * BLOCK_BYTES && offset + count > BLOCK_BYTES;
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    if ((has_bad_block(file) && meets_second_block(offset, count)) || suffers(READS_FAIL, file)) return fail();
    return syscall(SYS_pread64, file, bytes, count, offset);
}

// A member reads PostgreSQL's files by this name.
ssize_t read(int file, void *bytes, size_t count) {
    if (has_bad_block(file) && meets_second_block(lseek(file, 0, SEEK_CUR), count)) return fail();
    return syscall(SYS_read, file, bytes, count);
}
