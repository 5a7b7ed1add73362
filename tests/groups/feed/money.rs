//! A consumer gets amounts as its own session writes them, whatever locale the members have.

use std::process::Command;

use interlock_tests::{Machine, Raw, Session, State, run, scratch_dir};

use super::{Consumer, create_slot};

const SCHEMA: &str = r#"
    CREATE DOMAIN price AS money; CREATE TYPE item AS (note text, gone int, prices price[], total money);
    ALTER TYPE item DROP ATTRIBUTE gone; CREATE TYPE band AS RANGE (subtype = money);
    CREATE TABLE fare (plain money PRIMARY KEY, listed price[], items item[], band band, bands band_multirange);
    CREATE PUBLICATION dear FOR TABLE fare WHERE (plain > '5')"#;

const FARE: &str = r#"
    INSERT INTO fare SELECT it, ARRAY[[it, NULL], [0::money - it, it]], ARRAY[('"$1.00\', ARRAY[it], it)::item, NULL],
        band(it, NULL), band_multirange(band(NULL, 1::money), band(it, 2 * it))
    FROM CAST(1234.56 AS money) it"#;

#[test]
fn each_consumer_gets_the_text_that_its_own_query_would() {
    let (mut machine, locales) = (Machine::bare(), scratch_dir());
    for name in ["C", "fr_CA", "ja_JP"] {
        let place = locales.path().join(format!("{name}.UTF-8"));
        run(Command::new("localedef").args(["-i", name, "-f", "UTF-8"]).arg(place)).succeeds();
    }
    machine.locales = Some(locales.path().into());
    let printed = machine.init(&["--owner", "app"]).succeeds();
    let mut config = interlock_member::Config::load(&machine.path("interlock.toml")).unwrap();
    config.postgres.settings.insert("lc_monetary".into(), "fr_CA.UTF-8".into());
    config.save(&machine.path("interlock.toml")).unwrap();
    machine.start();
    machine.wait_for_state(State::Online);
    let password = printed.lines().find_map(|it| it.strip_prefix("  superuser postgres: "));
    let url = machine.url(password.unwrap()).replacen("app", "postgres", 1);
    let root = Session::connect(&url).unwrap();
    root.run(SCHEMA);
    create_slot(&root, "warehouse", "test_decoding");
    create_slot(&root, "copy", "pgoutput");
    root.run(FARE);
    root.run("INSERT INTO fare VALUES (4.99)");

    for locale in ["C", "fr_CA.UTF-8", "ja_JP.UTF-8"] {
        root.run(&format!("ALTER DATABASE interlock SET lc_monetary = '{locale}'"));
        let session = Session::connect(&url).unwrap();
        let expected = session.value(
            "SELECT format('table public.fare: INSERT: plain[money]:''%s'' listed[price[]]:''%s'' \
             items[item[]]:''%s'' band[band]:''%s'' bands[band_multirange]:''%s''', plain, listed, items, band, bands)
             FROM fare WHERE listed IS NOT NULL",
        );
        let peek = "SELECT data FROM pg_logical_slot_peek_changes('warehouse', NULL, NULL)";
        assert_eq!(session.run(peek)[1], expected);
        let stream = Raw::try_connect(&url, &[("replication", "database")]).unwrap();
        assert_eq!(Consumer(stream).start_at(0).transaction().0, [expected]);
        let filtered = "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('copy', NULL, NULL,
            'proto_version', '1', 'publication_names', 'dear') WHERE get_byte(data, 0) = ascii('I')";
        assert_eq!(session.number(filtered), 1);
    }
}
