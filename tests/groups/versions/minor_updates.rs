//! Members whose machines have different minor releases of PostgreSQL.
//!
//! A release here is the installed server, with another number written into it.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use interlock_tests::{
    Group, State, Status, Stopped, pg_config, postgres_major, scratch_dir, wait_until,
};
use tempfile::TempDir;

const EARLIER: u8 = b'0';
const LATER: u8 = b'9';

/// An installation of PostgreSQL whose files are links, apart from the server.
struct Installation(TempDir);

impl Installation {
    fn new(digit: u8) -> Self {
        let (this, real) = (Self(scratch_dir()), PathBuf::from(pg_config("--bindir")));
        let link_all = |from: &Path, to: &Path, except: &str| {
            fs::set_permissions(to, fs::Permissions::from_mode(0o755)).unwrap();
            for name in fs::read_dir(from).unwrap().map(|it| it.unwrap().file_name()) {
                if name != except {
                    symlink(from.join(&name), to.join(&name)).unwrap();
                }
            }
        };
        link_all(real.parent().unwrap(), this.0.path(), "bin");
        fs::create_dir(this.bin_dir()).unwrap();
        link_all(&real, &this.bin_dir(), "postgres");
        this.install(digit);
        this
    }

    fn bin_dir(&self) -> PathBuf {
        self.0.path().join("bin")
    }

    /// Replaces the server as a package manager does. Each digit of its minor number becomes this one.
    fn install(&self, digit: u8) {
        let version = pg_config("--version");
        let version = version.strip_prefix("PostgreSQL ").unwrap();
        let first = format!("{}.", postgres_major()).len();
        let digits = version[first..].bytes().take_while(u8::is_ascii_digit).count();
        let real = Path::new(&pg_config("--bindir")).join("postgres");
        let mut program = fs::read(&real).unwrap();
        for at in 0..program.len() {
            if program[at..].starts_with(version.as_bytes()) {
                program[at + first..][..digits].fill(digit);
            }
        }
        let draft = self.bin_dir().join("postgres.new");
        fs::write(&draft, program).unwrap();
        fs::set_permissions(&draft, fs::metadata(real).unwrap().permissions()).unwrap();
        fs::rename(draft, self.bin_dir().join("postgres")).unwrap();
    }

    fn setting(&self) -> String {
        format!("postgres.bin_dir={}", self.bin_dir().display())
    }
}

fn start(members: u64, installation: &Installation) -> Group {
    let group = Group::start_with(members, &[&installation.setting()]);
    let is_finalized = |it: Status| it.format == Some(it.format_newest);
    wait_until("it has its format", || (1..=members).all(|id| is_finalized(group.status(id))));
    group.run("CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking VALUES (1)");
    group.assert_identical();
    group
}

/// Has a member that is down use other programs from now on.
fn move_to(group: &Group, id: u64, from: &Installation, to: &Installation) {
    let path = group.dir().join(format!("g1/m{id}/interlock.toml"));
    let [from, to] = [from, to].map(|it| it.bin_dir().display().to_string());
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&from, &to)).unwrap();
}

fn release(group: &Group, id: u64) -> String {
    group.session(id).value("SHOW server_version")
}

fn await_complaint(group: &Group, id: u64, complaint: &str) {
    wait_until(&format!("it says {complaint}"), || {
        group.admin(id).status().is_ok_and(|it| it.reason.is_some_and(|it| it.contains(complaint)))
    });
}

#[test]
fn a_copy_of_a_later_releases_database_is_not_run_until_the_machine_is_updated() {
    let [earlier, later] = [EARLIER, LATER].map(Installation::new);
    let group = start(3, &later);
    group.wipe(3);
    move_to(&group, 3, &later, &earlier);
    group.restart(3);
    await_complaint(&group, 3, "update PostgreSQL here");
    group.run("INSERT INTO booking VALUES (2)");
    earlier.install(LATER);
    group.wait_online(&[3]);
    group.assert_identical();
}

#[test]
fn no_member_replays_a_schema_change_on_another_release_than_its_origins() {
    let [earlier, later] = [EARLIER, LATER].map(Installation::new);
    let group = start(3, &earlier);
    let update = |id| {
        move_to(&group, id, &earlier, &later);
        group.restart(id);
        group.wait_online(&[id]);
    };
    let has_copied = |id| group.log(id).contains("on which it may have another effect");
    group.stop(3);
    group.run("ALTER TABLE booking ADD note text");
    update(3);
    assert!(has_copied(3));

    group.wait_until_acquainted();
    for id in [1, 3] {
        group.session(id).run(&format!("INSERT INTO booking VALUES (1{id})"));
        group.session(id).fails("ALTER TABLE booking ADD seat int", "55000");
    }
    group.stop(2);
    update(2);
    assert!(!has_copied(2));

    group.stop(1);
    group.session(2).run("ALTER TABLE booking ADD seat int");
    group.restart(1);
    await_complaint(&group, 1, "a schema change needs PostgreSQL");
    earlier.install(LATER);
    group.wait_online(&[1]);
    group.assert_identical();
}

#[test]
fn a_schema_change_that_no_database_has_is_done_on_the_later_release() {
    let installation = Installation::new(EARLIER);
    let group = start(1, &installation);
    // Its commit is flushed in the log, and not in PostgreSQL's WAL.
    let writer = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'";
    let _writer = Stopped::in_their_sleep(&group.operator(1).run(writer));
    group.run("ALTER TABLE booking ADD note text");
    group.kill(1);
    installation.install(LATER);
    group.restart(1);
    group.wait_for_state(1, State::Online);
    group.run("SELECT note FROM booking");
}

#[test]
fn members_restart_in_turn_when_a_later_release_is_installed_under_them() {
    let installation = Installation::new(EARLIER);
    let group = start(3, &installation);
    let before = release(&group, 1);
    let postgres = |id| group.admin(id).status().ok().and_then(|it| it.postgres_pid);
    let old = [1, 2, 3].map(postgres);
    installation.install(LATER);
    let mut order = Vec::new();
    wait_until("all have restarted", || {
        // From the last, so that one that is seen to have begun has had its predecessors finish.
        let now =
            [3, 2, 1].map(|id| (id, postgres(id).filter(|&it| Some(it) != old[id as usize - 1])));
        for (id, _) in now.into_iter().rev().filter(|it| it.1.is_some()) {
            order.extend((!order.contains(&id)).then_some(id));
        }
        order.len() == 3
    });
    assert_eq!(order, [1, 2, 3]);
    group.wait_online(&[1, 2, 3]);
    assert!([1, 2, 3].iter().all(|&id| release(&group, id) != before));
    group.run("ALTER TABLE booking ADD note text");
    group.assert_identical();
}

#[test]
fn the_checks_of_a_start_fire_no_event_trigger() {
    let group = Group::start(1);
    group.run("CREATE TABLE booking (id int PRIMARY KEY)");
    group.superuser(1).run(
        "CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'frozen'; END$$;
         CREATE EVENT TRIGGER frozen ON ddl_command_start EXECUTE FUNCTION refuse()",
    );
    group.stop(1);
    group.restart(1);
    group.wait_online(&[1]);
}

#[test]
fn an_updated_member_comes_back_although_schema_changes_keep_coming() {
    let [earlier, later] = [EARLIER, LATER].map(Installation::new);
    let group = start(3, &earlier);
    let migrator = group.session(1);
    group.stop(3);
    migrator.run("ALTER TABLE booking ADD note text");
    move_to(&group, 3, &earlier, &later);
    group.restart(3);
    wait_until("it is online", || {
        let refusal = migrator.try_run("COMMENT ON TABLE booking IS 'again'").err();
        refusal.inspect(|it| assert!(["55000", "40001"].contains(&&*it.code), "{it:?}"));
        group.state(3) == Some(State::Online)
    });
    group.assert_identical();
}

#[test]
fn an_updated_replica_fails_no_schema_change() {
    let [earlier, later] = [EARLIER, LATER].map(Installation::new);
    let group = start(1, &earlier);
    let (migrator, replica) = (group.session(1), group.add_replica());
    group.wait_online(&[replica]);
    group.stop(replica);
    move_to(&group, replica, &earlier, &later);
    group.restart(replica);
    wait_until("it has given up three databases", || {
        migrator.run("COMMENT ON TABLE booking IS 'again'");
        let log = group.log(replica);
        log.lines()
            .filter(|it| it.contains("transferring: ") && it.contains("another effect"))
            .count()
            >= 3
    });
    group.assert_identical();
}
