//! Who gets in, and what the others are told.

use std::process::Command;

use interlock_tests::{Group, Raw, eventually, run, scratch_dir, wait_until};
use interlock_wire::startup::Startup;

fn refusal(url: &str, pairs: &[(&str, &str)]) -> String {
    Raw::try_connect(url, pairs).err().unwrap_or_else(|| "admitted".to_owned())
}

#[test]
fn a_change_to_a_role_counts_at_once_on_every_member() {
    let group = Group::start(3);
    let (admin, url) = (group.superuser(1), group.url_as(2, "ann", "one"));
    let database = admin.value("SELECT current_database()");
    let after = |sql: &str| {
        admin.run(sql);
        refusal(&url, &[])
    };
    assert_eq!(refusal(&url, &[]), "E:28P01");
    assert_eq!(after("CREATE ROLE ann PASSWORD 'one'"), "E:28000");
    assert_eq!(after("ALTER ROLE ann LOGIN"), "admitted");
    assert_eq!(after("ALTER ROLE ann PASSWORD 'two'"), "E:28P01");
    assert_eq!(after("ALTER ROLE ann PASSWORD 'one' VALID UNTIL '2000-01-01'"), "E:28P01");
    assert_eq!(after("ALTER ROLE ann VALID UNTIL 'infinity'"), "admitted");
    assert_eq!(after(&format!("REVOKE CONNECT ON DATABASE {database} FROM PUBLIC")), "E:42501");
    assert_eq!(after(&format!("GRANT CONNECT ON DATABASE {database} TO ann")), "admitted");

    admin.run("ALTER ROLE ann SET work_mem = '7MB'");
    assert!(Raw::connect(&url).query("SHOW work_mem").contains("D:7MB"));
    assert_eq!(refusal(&url, &[("database", "template0")]), "E:3D000");
    assert_eq!(refusal(&url, &[("replication", "true")]), "E:0A000");
    assert_eq!(refusal(&url, &[("replication", "database")]), "E:42501");
    assert_eq!(refusal(&url, &[("options", "-c work_mem=lots")]), "E:22023");
    assert_eq!(refusal(&url, &[("options", "-c interlock.applier=on")]), "E:0A000");

    admin.run("CREATE ROLE boss; GRANT boss TO ann");
    (0..4).for_each(|_| assert_eq!(refusal(&url, &[("role", "boss")]), "admitted"));
    admin.run("REVOKE boss FROM ann");
    assert_eq!(refusal(&url, &[("role", "boss")]), "E:42501");

    // The limit counts clients, whatever backends their loops have kept.
    admin.run("ALTER ROLE ann CONNECTION LIMIT 1");
    for _ in 0..4 {
        let mut only = eventually(|| Raw::try_connect(&url, &[]));
        assert_eq!(only.query("SELECT current_user"), "T:current_user, D:ann, C:SELECT 1, Z:I");
        assert_eq!(refusal(&url, &[]), "E:53300");
    }
}

#[test]
fn a_stranger_learns_nothing_about_which_roles_exist() {
    let group = Group::start(3);
    let salt = |member: u64, user: &str| {
        let (mut raw, mut bytes) = (Raw::dial(&group.url(member)), Vec::new());
        Startup::new(&[("user", user)]).put(&mut bytes);
        bytes.extend(b"p\0\0\0\x21SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc");
        raw.write(&bytes);
        assert_eq!(raw.reply(), "R");
        let challenge = String::from_utf8(raw.message().unwrap().1).unwrap();
        challenge.split_once(",s=").unwrap().1.to_owned()
    };
    let owner = group.session(1).value("SELECT current_user");
    for user in ["nobody", "interlock_system", &owner] {
        assert_eq!(salt(1, user), salt(2, user));
        assert_eq!(salt(1, user).len(), salt(1, &owner).len());
        assert_eq!(refusal(&group.url_as(1, user, "guess"), &[]), "E:28P01");
    }
    assert_ne!(salt(1, "nobody"), salt(1, "nobody_else"));
}

#[test]
fn the_first_packet_may_ask_for_more_than_there_is() {
    let group = Group::start(1);
    let answer = |packet: &[u8]| {
        let mut raw = Raw::dial(&group.url(1));
        raw.write(packet);
        raw.replies_through("R")
    };
    let mut silent = Raw::dial(&group.url(1));
    assert_eq!(answer(b"\0\0\0\x10\0\x03\0\x02user\0a\0\0"), "R");
    assert_eq!(answer(b"\0\0\0\x10\0\x03\0\x03user\0a\0\0"), "v, R");
    assert_eq!(answer(b"\0\0\0\x19\0\x03\0\0user\0a\0_pq_.x\0y\0\0"), "v, R");
    assert_eq!(answer(b"\0\0\0\x08\0\x04\0\0"), "E:0A000, closed");
    assert_eq!(answer(b"\0\0\0\x09\0\x03\0\0\0"), "E:28000, closed");
    assert_eq!(answer(b"\x7f\0\0\0"), "E:08P01, closed");
    assert_eq!(silent.reply(), "closed", "a connection has only so long to log in");
}

/// libpq goes on to its next host after 57P03, but not after a connection that just ends.
#[test]
fn a_member_that_shuts_down_answers_those_who_are_midway_through_connecting() {
    let group = Group::start(1);
    let mut raw = Raw::dial(&group.url(1));
    raw.write(b"\0\0\0\x08\x04\xd2\x16\x2f");
    assert_eq!(raw.bytes(1).unwrap(), b"N");
    let address = raw.socket().peer_addr().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| group.stop(1));
        wait_until("it has stopped listening", || std::net::TcpStream::connect(address).is_err());
        let mut packet = Vec::new();
        Startup::new(&[("user", "app")]).put(&mut packet);
        raw.write(&packet);
        assert_eq!(raw.replies_through("R"), "E:57P03, closed");
    });
}

#[test]
fn tls_can_be_required() {
    let dir = scratch_dir();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, key) = (dir.path().join("certificate.pem"), dir.path().join("key.pem"));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    interlock_member::secret::write(&key, &identity.signing_key.serialize_pem()).unwrap();
    let (certificate, key) = (certificate.display(), key.display());
    let files = [format!("clients.certificate={certificate}"), format!("clients.key={key}")];
    let group = Group::start_with(1, &[&files[0], &files[1], "clients.require_tls=true"]);

    assert_eq!(refusal(&group.url(1), &[]), "E:28000");
    let url = format!("{}?sslmode=verify-ca&sslrootcert={certificate}", group.url(1));
    let sql = "CREATE TABLE t AS SELECT repeat('x', 100) FROM generate_series(1, 50000); TABLE t";
    let rows = run(Command::new("psql").args(["-XAtq", &url, "-c", sql])).succeeds();
    assert_eq!(rows.len(), 50_000 * 101);

    // A client may begin with TLS, if it names the protocol. This one asks for version 4.0.
    let address = Raw::dial(&group.url(1)).socket().peer_addr().unwrap();
    let direct = |options: &str| {
        let packet = r"\0\0\0\10\0\4\0\0";
        let script =
            format!("printf '{packet}' | openssl s_client -quiet -connect {address} {options}");
        run(Command::new("sh").args(["-c", &script])).stdout
    };
    assert!(direct("-alpn postgresql").contains("unsupported frontend protocol 4.0"));
    assert_eq!([direct(""), direct("-alpn h2")], ["", ""]);
    if interlock_tests::postgres_major() >= 18 {
        let url =
            format!("{url}&sslnegotiation=direct&min_protocol_version=3.2&channel_binding=require");
        run(Command::new("psql").args(["-X", &url, "-c", "SELECT"])).succeeds();
    }
}

/// The hash that is bound follows the certificate's signature, so each kind is tried with libpq.
#[test]
fn a_login_is_bound_to_the_certificate_however_that_is_signed() {
    let dir = scratch_dir();
    let (certificate, key) = (dir.path().join("certificate.pem"), dir.path().join("key.pem"));
    let make = |options: &str| {
        let mut openssl = Command::new("openssl");
        openssl.args(["req", "-x509", "-nodes", "-subj", "/CN=db"]).args(options.split(' '));
        run(openssl.arg("-out").arg(&certificate).arg("-keyout").arg(&key)).succeeds();
    };
    make("-newkey ed25519");
    let files = [("certificate", &certificate), ("key", &key)]
        .map(|(name, path)| format!("clients.{name}={}", path.display()));
    let group = Group::start_with(1, &[&files[0], &files[1]]);
    let log_in = |binding: &str| {
        let url = format!("{}?sslmode=require&channel_binding={binding}", group.url(1));
        run(Command::new("psql").args(["-XAtc", "SELECT 1", &url]))
    };
    log_in("prefer").succeeds();
    log_in("require").fails_with("server did not offer");

    for options in [
        "-newkey rsa:2048 -sha1",
        "-newkey rsa:2048 -sha256",
        "-newkey rsa:2048 -sha512",
        "-newkey rsa:2048 -sha384 -sigopt rsa_padding_mode:pss",
        "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -sha256",
        "-newkey ec -pkeyopt ec_paramgen_curve:P-384 -sha384",
    ] {
        make(options);
        group.admin(1).reload_certificates().unwrap();
        log_in("require").succeeds();
        log_in("disable").succeeds();
    }
}

#[test]
fn a_wrong_password_is_logged_with_its_address() {
    let group = Group::start(1);
    assert_eq!(refusal(&group.url_as(1, "app", "guess"), &[]), "E:28P01");
    let line = "password authentication failed for user \"app\" from 127.0.0.1";
    wait_until("it is logged", || group.log(1).contains(line));
    assert!(!group.log(1).contains("guess"));
}

/// JDBC 42.5 sends this.
#[test]
fn a_partial_date_style_takes_the_rest_from_the_server_and_not_from_the_role() {
    let group = Group::start(1);
    group.run("ALTER ROLE current_user SET DateStyle = 'ISO, DMY'");
    for (pairs, date) in [(&[("DateStyle", "ISO")][..], "2027-01-02"), (&[], "2027-02-01")] {
        let mut client = Raw::try_connect(&group.url(1), pairs).unwrap();
        let answer = client.query("RESET DateStyle; SELECT '01/02/2027'::date");
        assert!(answer.contains(date), "{answer}");
    }
}
