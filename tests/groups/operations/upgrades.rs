//! What earlier builds stored opens in this one, and what a later build stored is left alone.
//!
//! The archives in `tests/stored` were made by `record`, beside them.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use interlock_member::Config;
use interlock_tests::{
    Group, Machine, MemberId, Session, State, eventually, interlock, processes_in, run, wait_until,
};
use interlock_writeset::{FORMAT, FORMAT_ROLLING};
use nix::sys::signal::Signal;
use tempfile::TempDir;

const CONTENTS: &str = include_str!("../../stored/contents.sql");

const DATABASE_FORMAT: &str = "SELECT extversion FROM pg_extension WHERE extname = 'interlock'";

/// Our objects, with their rights and what the functions are made of.
const OUR_OBJECTS: &str = "
    SELECT pg_describe_object(classid, objid, 0), proacl, prosrc, relacl FROM pg_depend
    LEFT JOIN pg_proc p ON (classid, objid) = (p.tableoid, p.oid)
    LEFT JOIN pg_class c ON (classid, objid) = (c.tableoid, c.oid) WHERE deptype = 'e' ORDER BY 1";

/// The major version of PostgreSQL that the stored databases have.
const STORED_MAJOR: u32 = 15;

#[test]
fn a_group_of_format_5_that_was_killed_opens_in_place_with_the_commits_in_its_log() {
    let mut group = OldGroup::unpack("group-5");
    group.start();
    group.assert_advises_on_keys();
    group.assert_whole_and_working();
}

#[test]
fn a_group_of_format_6_that_was_killed_opens_in_place_with_the_commits_in_its_log() {
    let mut group = OldGroup::unpack("group-6");
    group.start();
    group.assert_whole_and_working();
}

#[test]
fn a_group_of_format_7_that_was_killed_opens_in_place_with_the_commits_in_its_log() {
    let mut group = OldGroup::unpack("group-7");
    group.start();
    group.assert_whole_and_working();
}

#[test]
fn a_group_of_format_8_that_was_killed_opens_in_place_with_the_commits_in_its_log() {
    let mut group = OldGroup::unpack("group-8");
    group.start();
    group.assert_whole_and_working();
}

#[test]
fn a_group_of_format_9_that_was_killed_opens_in_place_with_the_commits_in_its_log() {
    let mut group = OldGroup::unpack("group-9");
    group.start();
    group.assert_whole_and_working();
}

#[test]
fn a_group_of_format_10_that_was_killed_opens_in_place_with_the_commits_in_its_log() {
    let mut group = OldGroup::unpack("group-10");
    group.start();
    group.assert_whole_and_working();
}

#[test]
fn a_group_of_format_10_keeps_that_format_until_it_is_finalized() {
    let mut group = OldGroup::unpack("group-10");
    group.start();
    group.assert_holds(&group.contents);
    let is_labeled = |it: &Machine, format| label(it).starts_with(&format!("format = {format}\n"));
    assert!(group.machines.iter().all(|it| is_labeled(it, 10)));

    assert_eq!(eventually(|| group.machines[0].admin().finalize_upgrade()).to, FORMAT);
    wait_until("all are labeled", || group.machines.iter().all(|it| is_labeled(it, FORMAT)));
    group.machines.iter_mut().for_each(kill);
    group.start();
    group.assert_whole_and_working();
}

/// `missed.sql` has what it was down for.
#[test]
fn a_member_that_was_down_for_the_upgrade_ends_like_the_others() {
    let mut group = OldGroup::unpack_under("behind-5", "/tmp/interlock-stored-behind.lock");
    // As a build of format 7 left it, whose migration failed over the view.
    let stuck = &group.machines[0];
    let raised = label(stuck).replace("format = 5", "format = 7");
    fs::write(stuck.data_dir().join("member.toml"), raised).unwrap();
    group.start();
    group.assert_holds(&group.contents);

    let sessions = group.sessions();
    for session in &sessions {
        assert_eq!(session.run(OUR_OBJECTS), sessions[0].run(OUR_OBJECTS));
        let rights = "SELECT has_function_privilege('monitor', it::regproc, 'EXECUTE')
                      FROM unnest('{interlock.flush,interlock.hold_tables,interlock.watch}'::text[]) it";
        assert_eq!(session.run(rights), ["t", "f", "f"]);
        assert_eq!(session.number("SELECT count(*) FROM pg_index WHERE NOT indisvalid"), 0);
        session.run("INSERT INTO sale VALUES (3, 'free')");
        session.fails("INSERT INTO sale VALUES (1, 'sold')", "23505");
        session.fails("INSERT INTO sale VALUES (2, 'held')", "23505");
        assert_eq!(session.number("INSERT INTO pass VALUES (2) RETURNING ends - current_date"), 30);

        let to_mend = "SELECT split_part(unnest(interlock.keys_to_mend()), '\"', 2)";
        assert_eq!(
            session.run(to_mend),
            ["public.audited_relation_key", "public.by_stems", "public.paid_once"]
        );
        assert_eq!(session.run("SELECT seat FROM payment WHERE is_paid(status) IS TRUE"), ["1"]);
        assert_eq!(session.value("SELECT stems(name) FROM halt"), "'bern':1");
        session.fails("INSERT INTO payment VALUES (1, 'PAID')", "0A000");
    }
    sessions[0].run("ALTER FUNCTION is_paid SET search_path = public");
    sessions.iter().for_each(|it| _ = it.fails("INSERT INTO payment VALUES (1, 'PAID')", "23505"));
}

/// The others ran formats 7 and 8 meanwhile, and under each granted all our functions to one more role.
#[test]
fn a_member_that_was_down_for_several_upgrades_ends_with_the_same_rights() {
    let mut group = OldGroup::unpack_under("long-behind-5", "/tmp/interlock-stored-behind.lock");
    group.start();
    group.assert_holds(&group.contents);
    let sessions = group.sessions();
    for session in &sessions {
        let rights = "SELECT has_function_privilege('under_' || it, 'interlock.hold_tables'::regproc, 'EXECUTE')
                      FROM unnest('{5,7,8}'::int[]) it";
        assert_eq!(session.run(rights), ["f", "t", "t"]);
        assert_eq!(session.run(OUR_OBJECTS), sessions[0].run(OUR_OBJECTS));
    }
}

#[test]
fn a_migration_that_is_interrupted_at_each_step_runs_again() {
    let mut group = OldGroup::unpack("group-5");
    for machine in &mut group.machines {
        // The new label was half written.
        fs::write(machine.data_dir().join("member.new"), "format = ").unwrap();

        // The label is raised, and PostgreSQL has not started.
        set_in_postgres(machine, "shared_buffers", Some("none"));
        machine.interlock(&["run"]).fails_with("shared_buffers");
        assert!(label(machine).starts_with(&format!("format = {FORMAT_ROLLING}\n")));
        set_in_postgres(machine, "shared_buffers", None);

        // Every script has run, and the transaction has not committed.
        set_in_postgres(machine, "post_auth_delay", Some("600"));
        let holder = start_and_hold_the_migration(machine);
        kill(machine);
        drop(holder);

        // It has committed, and the log has not been replayed: that takes the other members.
        let holder = start_and_hold_the_migration(machine);
        holder.run("COMMIT");
        let format = FORMAT_ROLLING.to_string();
        wait_until("it has committed", || holder.value(DATABASE_FORMAT) == format);
        kill(machine);
        set_in_postgres(machine, "post_auth_delay", None);
    }

    // The log has been replayed, and the checkpoint is still the old one.
    group.start();
    group.machines.iter_mut().for_each(kill);
    assert!(group.machines.iter().all(|it| checkpoint_format(it) != FORMAT_ROLLING));
    group.start();
    group.assert_advises_on_keys();
    group.assert_whole_and_working();

    // The checkpoint is new too.
    let (writer, sessions) = (session(&group.machines[0]), group.sessions());
    wait_until("every member has saved a checkpoint", || {
        writer.run("UPDATE customer SET photo = repeat(random()::text, 1000)::bytea WHERE id = 1");
        group.machines.iter().all(|it| checkpoint_format(it) == FORMAT_ROLLING)
    });
    let contents = sessions[0].run(CONTENTS);
    group.machines.iter_mut().for_each(kill);
    group.start();
    group.assert_holds(&contents);
}

#[test]
fn a_backup_of_format_4_is_restored() {
    let (archive, contents) = unpack("backup-4");
    let mut machine = Machine::bare();
    machine.postgres_major = Some(STORED_MAJOR);
    machine.init(&["--from", archive.path().join("backup").to_str().unwrap()]).succeeds();
    allow_other_locales(&machine);
    machine.start();
    machine.wait_for_state(State::Online);
    let sessions = [session(&machine)];
    assert_eq!(sessions[0].run(CONTENTS), contents);
    assert_working(&sessions, 5000);
}

/// A member of that format could give two indexes each other's names, and then each other's entries.
#[test]
fn indexes_that_were_swapped_in_a_backup_of_format_4_are_built_again() {
    let (archive, _) = unpack("backup-4");
    let backup = archive.path().join("backup");
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").args(["-R", "postgres:"]).arg(&backup)).succeeds();
    }
    let swap = "CREATE TABLE public.sale AS SELECT 1 AS seat, true AS is_paid;
                CREATE UNIQUE INDEX ON public.sale (seat) WHERE is_paid;
                CREATE UNIQUE INDEX ON public.sale (seat) WHERE NOT is_paid;
                UPDATE pg_index a SET indpred = b.indpred FROM pg_index b
                WHERE a.indrelid = 'public.sale'::regclass AND b.indrelid = a.indrelid
                  AND b.indexrelid <> a.indexrelid";
    let arguments = ["--single", "-j", "-F", "-c", "exit_on_error=on", "interlock"];
    let postgres = format!("/usr/lib/postgresql/{STORED_MAJOR}/bin/postgres");
    super::operator::plain_postgres(&backup, &postgres, &arguments, swap);
    fs::write(backup.join("accept-copy"), "").unwrap();
    let mut machine = Machine::bare();
    machine.postgres_major = Some(STORED_MAJOR);
    machine.init(&["--from", backup.to_str().unwrap()]).succeeds();
    allow_other_locales(&machine);
    machine.start();
    machine.wait_for_state(State::Online);
    let paid = "SET enable_seqscan = off; SELECT seat FROM public.sale WHERE is_paid";
    assert_eq!(machine.interlock(&["inspect", "--", "-Atqc", paid]).succeeds(), "1\n");
}

#[test]
fn a_users_objects_in_our_schema_give_up_the_names_that_a_later_format_takes() {
    let (archive, _) = unpack("backup-4");
    let backup = archive.path().join("backup");
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").args(["-R", "postgres:"]).arg(&backup)).succeeds();
    }
    let objects = "CREATE TYPE interlock.leaving AS ENUM ('now');
                   CREATE TYPE interlock.feed AS (kind interlock.leaving[]);
                   CREATE TABLE interlock.slots (id int CONSTRAINT feed_order PRIMARY KEY, it interlock.feed);
                   INSERT INTO interlock.slots VALUES (1, '({now})');
                   CREATE FUNCTION interlock.list_lock_waits() RETURNS int RETURN 7;
                   CREATE VIEW interlock.lock_waits AS SELECT *, interlock.list_lock_waits() FROM interlock.slots;
                   GRANT SELECT ON interlock.lock_waits TO PUBLIC";
    let arguments = ["--single", "-j", "-F", "-c", "exit_on_error=on", "interlock"];
    let postgres = format!("/usr/lib/postgresql/{STORED_MAJOR}/bin/postgres");
    super::operator::plain_postgres(&backup, &postgres, &arguments, objects);
    fs::write(backup.join("accept-copy"), "").unwrap();
    let mut machine = Machine::bare();
    machine.postgres_major = Some(STORED_MAJOR);
    machine.init(&["--from", backup.to_str().unwrap()]).succeeds();
    allow_other_locales(&machine);
    machine.start();
    machine.wait_for_state(State::Online);
    let session = session(&machine);
    assert_eq!(session.value("TABLE interlock.lock_waits_renamed_by_upgrade"), "1|({now})|7");
    assert_eq!(session.number("SELECT count(blocking_pid) FROM interlock.lock_waits"), 0);
    let key = "SELECT conname FROM pg_constraint WHERE conname LIKE 'feed_order%'";
    assert_eq!(session.value(key), "feed_order_renamed_by_upgrade");
    session.run("INSERT INTO customer (email) VALUES ('new@bahn.example')");
}

#[test]
fn a_directory_of_a_later_format_is_refused_and_left_untouched() {
    let mut machine = Machine::bare();
    machine.init(&[]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    kill(&mut machine);
    let later = FORMAT + 1;
    let text = label(&machine).replace(&format!("format = {FORMAT}"), &format!("format = {later}"));
    fs::write(machine.data_dir().join("member.toml"), text).unwrap();

    let list = || {
        let mut find = Command::new("find");
        run(find.arg(machine.data_dir()).args(["-printf", "%p %i %s %T@ %C@\\n"])).succeeds()
    };
    let before = list();
    for command in [&["run"][..], &["recover", "--survivors", "1", "--accept-loss"]] {
        machine.interlock(command).fails_with(&format!("it is in format {later}"));
    }
    assert_eq!(list(), before);
}

#[test]
fn a_backup_of_a_later_format_is_refused() {
    let (group, machine, later) = (Group::start(1), Machine::bare(), FORMAT + 1);
    let relabel =
        format!("UPDATE pg_extension SET extversion = {later} WHERE extname = 'interlock'");
    group.backdoor(1).run(&relabel);
    let (backup, config) = (machine.path("backup"), group.dev().config_path(MemberId(1)));
    let backup = backup.to_str().unwrap();
    interlock(&["backup", backup, "--config", config.to_str().unwrap()]).succeeds();
    machine.init(&["--from", backup]).fails_with(&format!("the database is in format {later}"));
}

/// Three members that an earlier build ran, on the disks that it left when they were all killed.
struct OldGroup {
    machines: Vec<Machine>,
    /// What that build showed just before.
    contents: Vec<String>,
    _witnesses: TempDir,
    /// The members' addresses are in their logs, so only one such group can run on this machine.
    _ports: File,
}

impl OldGroup {
    fn unpack(name: &str) -> Self {
        Self::unpack_under(name, "/tmp/interlock-stored-group.lock")
    }

    /// The file `lock` stands for the group's ports.
    fn unpack_under(name: &str, lock: &str) -> Self {
        let ports = File::open(lock).or_else(|_| File::create(lock)).unwrap();
        ports.lock().unwrap();
        let (archive, contents) = unpack(name);
        let witnesses = tempfile::tempdir_in("/dev/shm").unwrap();
        let install = |id| {
            let (machine, from) = (Machine::bare(), archive.path().join(format!("m{id}")));
            fs::rename(from.join("data"), machine.data_dir()).unwrap();
            pass_for_the_original(&machine);
            let mut config = Config::load(&from.join("interlock.toml")).unwrap();
            config.data_dir = machine.data_dir();
            config.runtime_dir = witnesses.path().to_owned();
            fs::write(machine.path("token"), "a token for the stored group").unwrap();
            fs::set_permissions(machine.path("token"), fs::Permissions::from_mode(0o600)).unwrap();
            config.http.admin_token_file = Some(machine.path("token"));
            config.save(&machine.path("interlock.toml")).unwrap();
            allow_other_locales(&machine);
            machine
        };
        let machines = (1..=3).map(install).collect();
        Self { machines, contents, _witnesses: witnesses, _ports: ports }
    }

    fn start(&mut self) {
        self.machines.iter_mut().for_each(Machine::start);
        self.machines.iter().for_each(|machine| machine.wait_for_state(State::Online));
    }

    fn sessions(&self) -> Vec<Session> {
        self.machines.iter().map(session).collect()
    }

    /// Asserts that each member has these contents, and has had them from its own disk.
    fn assert_holds(&self, contents: &[String]) {
        for machine in &self.machines {
            assert_eq!(session(machine).run(CONTENTS), contents);
            assert!(!machine.log().contains("transferring"), "{}", machine.log());
        }
    }

    /// Format 5 allowed a key that later formats refuse.
    fn assert_advises_on_keys(&self) {
        let advice = "\"public.audited_relation_key\", whose unique key has type regclass";
        wait_until("it says what to change", || self.machines[0].log().contains(advice));
    }

    fn assert_whole_and_working(&self) {
        self.assert_holds(&self.contents);
        let sessions = self.sessions();
        for session in &sessions {
            let outcomes = "SELECT DISTINCT interlock.outcome(transaction_id) FROM named";
            assert_eq!(session.run(outcomes), ["committed"]);
            session.run("INSERT INTO handler (name) VALUES ('New')");
            session.fails("INSERT INTO handler (relation) VALUES ('handler')", "23505");
            let by_index =
                "SET enable_seqscan = off; SELECT id FROM handler WHERE folded(name) = 'seats'";
            assert_eq!(session.value(by_index), "1");
        }
        assert_working(&sessions, 900_000);
        self.assert_holds(&sessions[0].run(CONTENTS));
    }
}

impl Drop for OldGroup {
    fn drop(&mut self) {
        self.machines.iter_mut().for_each(|machine| _ = machine.end(Signal::SIGKILL));
    }
}

/// Uses all that `schema.sql` made, through each session. `last_setval` is that of the invoices.
fn assert_working(sessions: &[Session], last_setval: i64) {
    let programs =
        interlock_member::Installation::find(&Default::default(), STORED_MAJOR).unwrap().bin_dir;
    let setting = format!("postgres.bin_dir={}", programs.display());
    let objects_of_a_new_group = Group::start_with(1, &[&setting]).session(1).run(OUR_OBJECTS);
    for (session, n) in sessions.iter().zip(1..) {
        assert_eq!(session.run(OUR_OBJECTS), objects_of_a_new_group);
        session.run(&format!("INSERT INTO customer (email) VALUES ('new{n}@bahn.example')"));
        session.run(
            "INSERT INTO booking (day, customer, class)
             SELECT '2027-01-05', 1, 'first' FROM generate_series(1, 300)",
        );
        assert!(
            session.number("INSERT INTO invoice DEFAULT VALUES RETURNING number") > last_setval
        );
        session.fails("INSERT INTO customer (email) VALUES ('REISENDE1@bahn.example')", "23505");
        session.fails("INSERT INTO audited VALUES ('seat')", "23505");
        session.run("UPDATE audited SET times = times + 1");
        session.run(
            "BEGIN; SELECT pg_advisory_xact_lock(1); LOCK twin; SELECT FROM seat FOR UPDATE; COMMIT",
        );
        session.run(&format!("ALTER TABLE seat ADD COLUMN new{n} int"));
    }
    let repeats =
        "SELECT count(*) - count(DISTINCT id), count(*) - count(DISTINCT ticket) FROM booking";
    assert_eq!(sessions[0].value(repeats), "0|0");
}

/// Returns the files of an archive in `tests/stored`, and the lines of its `contents`.
fn unpack(name: &str) -> (TempDir, Vec<String>) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("stored/{name}.tar.xz"));
    let dir = interlock_tests::scratch_dir();
    run(Command::new("tar").arg("-xf").arg(archive).current_dir(dir.path())).succeeds();
    let contents = fs::read_to_string(dir.path().join("contents")).unwrap();
    (dir, contents.lines().map(str::to_owned).collect())
}

/// A member knows a copy of its database by the times of the files, which no archive can keep. This
/// writes those of the unpacked files in the label, as if the old build had run on them.
fn pass_for_the_original(machine: &Machine) {
    let database = machine.data_dir().join("pg");
    if nix::unistd::geteuid().is_root() {
        run(Command::new("chown").args(["-R", "postgres:"]).arg(&database)).succeeds();
    }
    let file = database.join("PG_VERSION").metadata().unwrap();
    let nanos = |seconds: i64, nanos: i64| seconds * 1_000_000_000 + nanos;
    let times = [nanos(file.mtime(), file.mtime_nsec()), nanos(file.ctime(), file.ctime_nsec())];
    let (old, any) = (label(machine), i64::MAX);
    let (rest, _) = old.split_once("[provenance]").unwrap();
    let provenance =
        format!("version_file = {times:?}\nlast_touch = {any}\nlast_replacement = {any}");
    let text = format!("{rest}[provenance]\n{provenance}\n");
    fs::write(machine.data_dir().join("member.toml"), text).unwrap();
}

/// Starts a member whose connections all sleep until they get a signal, and returns once its
/// migration waits at its last statement for the session that is returned.
fn start_and_hold_the_migration(machine: &mut Machine) -> Session {
    machine.start();
    // The socket's own path is too long.
    let run = eventually(|| File::open(machine.data_dir().join("run")));
    let socket = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&run));
    let login = "user=interlock_system dbname=interlock";
    let url =
        format!("host={socket} {login} options='-c interlock.applier=on -c post_auth_delay=0'");
    let (holder, observer) =
        (eventually(|| Session::connect(&url)), Session::connect(&url).unwrap());
    holder.run("BEGIN; SELECT FROM pg_extension WHERE extname = 'interlock' FOR SHARE");
    assert_eq!(holder.value(DATABASE_FORMAT), "1");
    let held = "SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid'";
    wait_until("the migration waits", || {
        observer.run("SELECT pg_reload_conf()");
        !observer.run(held).is_empty()
    });
    holder
}

/// This machine's C library need not be that of the one that made the archive.
fn allow_other_locales(machine: &Machine) {
    let mut config = config(machine);
    config.postgres.reindex_for_locales = true;
    config.save(&machine.path("interlock.toml")).unwrap();
}

fn set_in_postgres(machine: &Machine, name: &str, value: Option<&str>) {
    let mut config = config(machine);
    config.postgres.settings.remove(name);
    config.postgres.settings.extend(value.map(|value| (name.to_owned(), value.into())));
    config.save(&machine.path("interlock.toml")).unwrap();
}

fn kill(machine: &mut Machine) {
    machine.end(Signal::SIGKILL);
    wait_until("its PostgreSQL has ended", || processes_in(&machine.data_dir()) == 0);
}

fn session(machine: &Machine) -> Session {
    let (address, options) =
        (config(machine).clients.listen, "-c%20interlock.consistency%3Dsynchronized");
    let url = format!("postgresql://app:secret@{address}/interlock?options={options}");
    eventually(|| Session::connect(&url))
}

fn config(machine: &Machine) -> Config {
    Config::load(&machine.path("interlock.toml")).unwrap()
}

fn label(machine: &Machine) -> String {
    fs::read_to_string(machine.data_dir().join("member.toml")).unwrap()
}

/// The byte after the magic.
fn checkpoint_format(machine: &Machine) -> u32 {
    fs::read(machine.data_dir().join("certifier/checkpoint")).unwrap()[7].into()
}
