//! Extensions and base types, which bring code that the group did not write and a member may lack.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use interlock_dev::MemberId;
use interlock_tests::{Group, pg_config, wait_until};

/// A base type made of one of PostgreSQL's own, under another name.
fn base_type(name: &str, like: &str) -> String {
    format!(
        "CREATE TYPE {name};
         CREATE FUNCTION {name}_in(cstring) RETURNS {name} STRICT LANGUAGE internal AS '{like}in';
         CREATE FUNCTION {name}_out({name}) RETURNS cstring STRICT LANGUAGE internal AS '{like}out';
         CREATE TYPE {name} (INPUT = {name}_in, OUTPUT = {name}_out, LIKE = {like})"
    )
}

#[test]
fn a_value_of_an_unknown_base_type_is_refused_unless_the_operator_vouches_for_it() {
    let group = Group::start_with(3, &["postgres.settings.interlock.portable_types=public.count"]);
    let (root, client) = (group.superuser(1), group.synchronized(1));
    root.run(&format!("{}; {}", base_type("link", "regclass"), base_type("count", "int4")));
    client.run(
        "CREATE EXTENSION hstore; CREATE TYPE pair AS (l link); CREATE DOMAIN wrapped AS link;
         CREATE TABLE t (l link, a link[], p pair, w wrapped, c count, h hstore)",
    );
    for (column, value) in [("l", "t"), ("a", "{t}"), ("p", "(t)"), ("w", "t")] {
        let error = client.fails(&format!("INSERT INTO t ({column}) VALUES ('{value}')"), "0A000");
        assert!(error.hint.contains("interlock.portable_types"), "{error:?}");
    }
    client.fails("CREATE TABLE u AS SELECT 't'::link", "0A000");
    client.run("INSERT INTO t (c, h) VALUES ('7', 'a => b')");
    // Each member reads this default for itself, so the row cannot be told to another by it.
    client.run("ALTER TABLE t ADD filled link DEFAULT 't'");
    client.fails("DELETE FROM t", "0A000");
    assert_eq!(group.session(2).value("SELECT c, h, filled FROM t"), r#"7|"a"=>"b"|t"#);
    group.assert_identical();
}

/// A PostgreSQL of one member's own, whose files are links to the machine's. The server finds
/// them relative to its program.
struct Installation(PathBuf);

impl Installation {
    fn give_to(group: &Group, id: u64) -> Self {
        let this = Self(group.dir().join("installation"));
        let extensions = directory("--sharedir").join("extension");
        for shared in [
            &extensions,
            &directory("--sharedir"),
            &directory("--pkglibdir"),
            &directory("--bindir"),
        ] {
            fs::create_dir_all(this.own(shared)).unwrap();
            let files = fs::read_dir(shared).unwrap().map(|file| file.unwrap().path());
            files.filter(|file| !this.own(file).exists()).for_each(|file| this.install(&file));
        }
        let server = directory("--bindir").join("postgres");
        this.remove(&server);
        fs::copy(&server, this.own(&server)).unwrap();
        this.relocate(&this.own(&server));
        let setting = format!("postgres.bin_dir={}", this.own(&directory("--bindir")).display());
        group.stop(id);
        group.dev().set(MemberId(id), &setting.parse().unwrap()).unwrap();
        group.restart(id);
        group.wait_online(&[id]);
        this
    }

    /// conda's builds go by paths in the program instead, which have room for longer ones.
    fn relocate(&self, server: &Path) {
        let mut program = fs::read(server).unwrap();
        for shared in ["--sharedir", "--pkglibdir"].map(directory) {
            let own = format!("{}\0", self.own(&shared).display());
            let padded = format!("{:\0<1$}", shared.display().to_string(), own.len());
            let windows = program.windows(own.len()).enumerate();
            let places: Vec<_> =
                windows.filter(|it| it.1 == padded.as_bytes()).map(|it| it.0).collect();
            for at in places {
                program[at..][..own.len()].copy_from_slice(own.as_bytes());
            }
        }
        fs::write(server, program).unwrap();
    }

    fn own(&self, shared: &Path) -> PathBuf {
        self.0.join(shared.strip_prefix("/").unwrap())
    }

    fn install(&self, file: &Path) {
        symlink(file, self.own(file)).unwrap();
    }

    fn remove(&self, file: &Path) {
        fs::remove_file(self.own(file)).unwrap();
    }
}

fn directory(option: &str) -> PathBuf {
    pg_config(option).into()
}

fn control_file(extension: &str) -> PathBuf {
    directory("--sharedir").join(format!("extension/{extension}.control"))
}

#[test]
fn an_extension_that_a_member_lacks_is_refused() {
    let group = Group::start(3);
    let (third, client) = (Installation::give_to(&group, 3), group.superuser(1));
    third.remove(&control_file("cube"));
    let update = directory("--sharedir").join("extension/hstore--1.7--1.8.sql");
    third.remove(&update);
    client.run("CREATE EXTENSION hstore VERSION '1.7'");
    for statement in [
        "CREATE EXTENSION cube",
        "CREATE EXTENSION earthdistance CASCADE",
        "ALTER EXTENSION hstore UPDATE",
    ] {
        let error = client.fails(statement, "0A000");
        assert!(error.message.contains("member 3"), "{error:?}");
    }
    third.install(&control_file("cube"));
    third.install(&update);
    client.run("CREATE EXTENSION earthdistance CASCADE; ALTER EXTENSION hstore UPDATE");
    group.assert_identical();
    assert_eq!(group.status(3).failures, 0);
}

#[test]
fn every_member_installs_the_version_that_the_origin_did() {
    let group = Group::start(3);
    let (first, control) = (Installation::give_to(&group, 1), control_file("hstore"));
    first.remove(&control);
    let older = fs::read_to_string(&control).unwrap().replace("'1.8'", "'1.6'");
    fs::write(first.own(&control), older).unwrap();
    group.session(1).run("CREATE EXTENSION hstore");
    let version = "SELECT extversion FROM pg_extension WHERE extname = 'hstore'";
    assert_eq!(group.session(2).value(version), "1.6");
    group.assert_identical();
}

#[test]
fn a_member_that_lacks_a_file_names_it_and_resumes_once_it_is_there() {
    let group = Group::start(3);
    let (third, client) = (Installation::give_to(&group, 3), group.session(1));
    let library = directory("--pkglibdir").join("hstore.so");
    group.stop(3);
    third.remove(&control_file("hstore"));
    third.remove(&library);
    group.wait_online(&[1, 2]);
    client.run("CREATE EXTENSION hstore; CREATE TABLE t AS SELECT 'a => b'::hstore h");
    group.restart(3);
    for (file, complaint) in [
        (control_file("hstore"), "extension \"hstore\" version 1.8"),
        (library, "hstore\": No such file"),
    ] {
        // More often than any other failure may come before the database is replaced.
        let failures = group.status(3).failures + 4;
        wait_until("it has tried again and again, and says why", || {
            let status = group.status(3);
            let names_it = |it: String| it.contains(complaint) && it.contains("install");
            status.failures >= failures && status.reason.is_some_and(names_it)
        });
        client.run("INSERT INTO t VALUES ('c => d')");
        third.install(&file);
    }
    group.assert_identical();
    assert!(!group.log(3).contains("receiving the database"));
}

#[test]
fn a_script_finds_the_default_search_path_of_its_author_and_must_write_the_same_rows() {
    let group = Group::start(1);
    let installation = Installation::give_to(&group, 1);
    let provide = |name: &str, script: &str| {
        let control = installation.own(&control_file(name));
        fs::write(&control, "default_version = '1'").unwrap();
        fs::write(control.with_file_name(format!("{name}--1.sql")), script).unwrap();
    };
    provide("steady", "RESET search_path; CREATE TABLE t AS SELECT current_schema::text");
    provide("fickle", "CREATE TABLE u AS SELECT random()");
    let root = group.superuser(1);
    root.run("CREATE EXTENSION steady");
    assert_eq!(root.value("TABLE t"), "public");
    root.fails("CREATE EXTENSION fickle", "0A000");
}
