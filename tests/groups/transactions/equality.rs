//! Values that an index holds equal, or overlapping, make conflicting claims on any two members.
//!
//! Each case draws values from so few that many are equal without being identical. The index itself
//! says which are equal. Two members then write each such pair at once, and one must lose.

use interlock_tests::{Group, Mode, Session};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

/// How many values a case draws, and how many pairs of each kind it races.
const VALUES: usize = 24;
const EQUAL_PAIRS_MAX: usize = 12;
const OVERLAPPING_PAIRS_MAX: usize = 60;
const OTHER_PAIRS_MAX: usize = 4;

const SCHEMA: &str = r#"
    CREATE EXTENSION citext; CREATE EXTENSION btree_gist; CREATE EXTENSION hstore;
    CREATE EXTENSION ltree; CREATE EXTENSION cube;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1-ka-shifted-kn', deterministic = false);
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE DOMAIN nick AS name COLLATE caseless;
    CREATE TYPE person AS (nick nick, code bpchar COLLATE caseless, class class);
    CREATE TYPE reading AS (value float8, price numeric);
    CREATE TYPE names AS RANGE (subtype = name, collation = caseless);
    CREATE TYPE floats AS RANGE (subtype = float8);
    CREATE TYPE hours AS RANGE (subtype = time);
    CREATE TYPE padded AS RANGE (subtype = text, subtype_opclass = bpchar_ops);

    -- It sorts by absolute value, and yet names the ordinary = and says that equal means identical.
    CREATE FUNCTION by_size(int, int) RETURNS int IMMUTABLE RETURN btint4cmp(abs($1), abs($2));
    CREATE OPERATOR CLASS size_ops FOR TYPE int USING btree AS
        OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 =, OPERATOR 4 >=, OPERATOR 5 >,
        FUNCTION 1 by_size(int, int), FUNCTION 4 btequalimage(oid);
    CREATE TYPE sizes AS RANGE (subtype = int, subtype_opclass = size_ops);

    -- An equality of its own, which is declared to go with a hash function that does not fit it.
    CREATE FUNCTION same_size(int, int) RETURNS bool IMMUTABLE RETURN abs($1) = abs($2);
    CREATE OPERATOR |=| (leftarg = int, rightarg = int, function = same_size, commutator = |=|, hashes);
    CREATE OPERATOR CLASS unfit_ops FOR TYPE int USING hash AS OPERATOR 1 |=|, FUNCTION 1 hashint4(int);
    CREATE OPERATOR CLASS same_size_ops FOR TYPE int USING btree AS
        OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 |=|, OPERATOR 4 >=, OPERATOR 5 >,
        FUNCTION 1 by_size(int, int);

    -- The pairs of literals, by their numbers from 0, that the table t does not take together.
    CREATE FUNCTION clashes(literals text[]) RETURNS SETOF int[] LANGUAGE plpgsql AS $$
    BEGIN
        FOR one IN 1..cardinality(literals) LOOP FOR other IN 1..one - 1 LOOP
            BEGIN
                EXECUTE format('INSERT INTO t VALUES (%s), (%s)', literals[one], literals[other]);
                RAISE 'undo';
            EXCEPTION
                WHEN unique_violation OR exclusion_violation THEN RETURN NEXT ARRAY[one - 1, other - 1];
                WHEN raise_exception THEN
            END;
        END LOOP; END LOOP;
    END $$"#;

/// What each letter after a `$` in a case's pattern may become.
fn choices(letter: char) -> &'static [&'static str] {
    match letter {
        'w' => &["a", "A", "a  ", "A ", "\u{e1}", "a\u{301}", "a\u{ad}", "b"],
        'c' => &["a", "A", "b"],
        'p' => &["", "0", "-", "\u{301}", "\u{323}"],
        'n' => &["1", "1.0", "1.00", "0", "-0.0", "1e4", "10000.0"],
        'N' => &["1", "1.0", "0", "-0.00", "NaN", "Infinity", "-Infinity"],
        'f' => &["0", "-0", "NaN", "-NaN", "1"],
        'i' => &["1", "-1", "2", "-2"],
        'd' => &["1 day", "24 hours", "1 mon", "30 days", "1 mon -29 days", "0", "1 day -24 hours"],
        't' => &["12:00+00", "13:00+01", "12:00:00.0+00"],
        'e' => &["first", "second"],
        'b' => &["", "0", "00", "1"],
        'a' => &["10.0.0.1", "10.0.0.1/32", "10.0.0.1/8", "::1"],
        '[' => &["[", "("],
        ']' => &["]", ")"],
        _ => unreachable!("no such letter"),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Claims {
    /// Values that differ mostly make different claims.
    Fine,
    /// Nothing is known about the comparison, so every value makes the same claim.
    Coarse,
}

/// The column's type, its constraint, a pattern for its values, and what they should claim.
const CASES: &[(&str, &str, &str, Claims)] = {
    use Claims::{Coarse, Fine};
    &[
        ("text", "v", "'$w'", Fine),
        ("text", "v COLLATE \"und-x-icu\"", "'$w'", Fine),
        ("text", "v COLLATE caseless", "'$w'", Fine),
        ("text COLLATE loose", "v", "'$p$c$p$p1'", Fine),
        ("varchar COLLATE caseless", "v", "'$w'", Fine),
        ("text", "v text_pattern_ops", "'$w'", Fine),
        ("text", "v bpchar_ops", "'$w'", Fine),
        ("bpchar", "v", "'$w'", Fine),
        ("bpchar COLLATE caseless", "v", "'$w'", Fine),
        ("char(4) COLLATE caseless", "v", "'$w'", Fine),
        ("bpchar", "v bpchar_pattern_ops", "'$w'", Fine),
        ("name", "v", "'$w'", Fine),
        ("name COLLATE caseless", "v", "'$w'", Fine),
        ("nick", "v", "'$w'", Fine),
        ("citext", "v", "'$w'", Fine),
        ("citext COLLATE caseless", "v", "'$w'", Fine),
        ("citext", "v citext_pattern_ops", "'$w'", Fine),
        ("citext", "v text_ops", "'$w'", Fine),
        ("text", "(v::name) COLLATE caseless", "'$w'", Fine),
        ("float4", "v", "'$f'", Fine),
        ("float8", "v", "'$f'", Fine),
        ("numeric", "v", "'$N'", Fine),
        ("interval", "v", "'$d'", Fine),
        ("timetz", "v", "'$t'", Fine),
        ("timestamptz", "v", "'203$b-01-01 $t'", Fine),
        ("varbit", "v", "'$b$b'", Fine),
        ("inet", "v", "'$a'", Fine),
        ("money", "v", "'$i'", Fine),
        ("class", "v", "'$e'", Fine),
        ("jsonb", "v", r#"'{"$c": [$n]}'"#, Fine),
        ("hstore", "v", "'$c=>1, $c=>1'", Fine),
        ("ltree", "v", "'$c.$c'", Fine),
        ("name[] COLLATE caseless", "v", r#"'{"$w",NULL}'"#, Fine),
        ("nick[]", "v", r#"'{{$c},{"$w"}}'"#, Fine),
        ("citext[] COLLATE caseless", "v", r#"'{"$w"}'"#, Fine),
        ("float8[]", "v", "'{$f,$f}'", Fine),
        ("jsonb[]", "v", "'{$n}'", Fine),
        ("person", "v", r#"'($c,"$w",$e)'"#, Fine),
        ("person[]", "v", r#"ARRAY['("$w",,$e)'::person]"#, Fine),
        ("reading", "v", "'($f,$n)'", Fine),
        ("reading", "v record_image_ops", "'($f,1)'", Fine),
        ("numrange", "v", "'[$n,)'", Fine),
        ("nummultirange", "v", "'{[$n,2e4),(,-1]}'", Fine),
        ("names", "v", r#"'["$w",)'"#, Fine),
        ("names_multirange", "v", r#"'{["$w",)}'"#, Fine),
        ("padded", "v", r#"'["$w",)'"#, Fine),
        ("sizes", "v", "'[$i,)'", Coarse),
        ("int", "v size_ops", "$i", Coarse),
        ("int", "v same_size_ops", "$i", Coarse),
        ("tsvector", "v", "'$c $c'", Coarse),
        ("cube", "v", "'($i),($i)'", Coarse),
        ("name COLLATE caseless", "btree (v WITH =)", "'$w'", Fine),
        ("int", "btree (v size_ops WITH =)", "$i", Coarse),
        ("text COLLATE caseless", "hash (v WITH =)", "'$w'", Fine),
        ("citext", "hash (v WITH =)", "'$w'", Fine),
        ("numeric[]", "hash (v WITH =)", "'{$N}'", Fine),
        ("bpchar COLLATE caseless", "gist (v WITH =)", "'$w'", Fine),
        ("float8", "gist (v WITH =)", "'$f'", Fine),
        ("interval", "gist (v WITH =)", "'$d'", Fine),
        ("class", "gist (v WITH =)", "'$e'", Fine),
        ("names", "gist (v WITH =)", r#"'["$w",)'"#, Fine),
        ("box", "gist (v WITH ~=)", "'(0,$i),(0,0)'", Coarse),
    ]
};

/// Columns of ranges that are compared by `&&`, each with its bounds in order.
const RANGES: &[(&str, &[&str], Claims)] = {
    use Claims::{Coarse, Fine};
    const INTEGERS: &[&str] = &["-70000", "-1", "0", "3", "4", "255", "256", "2000000000"];
    const FRACTIONS: &[&str] =
        &["-Infinity", "-0.5", "1", "1.5", "2", "2.00000000000000000001", "1e20", "1e300", "NaN"];
    const TIMES: &[&str] = &[
        "-infinity",
        "1999-12-31 23:59:59.5",
        "2030-01-01 10:00",
        "2030-01-01 10:00:00.000001",
        "2030-01-01 10:30",
        "2030-01-04 11:00",
        "infinity",
    ];
    &[
        ("int4range", INTEGERS, Fine),
        ("int8range", INTEGERS, Fine),
        ("int4multirange", INTEGERS, Fine),
        ("numrange", FRACTIONS, Fine),
        ("nummultirange", FRACTIONS, Fine),
        ("floats", FRACTIONS, Fine),
        ("daterange", TIMES, Fine),
        ("tsrange", TIMES, Fine),
        ("tstzrange", TIMES, Fine),
        ("tstzmultirange", TIMES, Fine),
        ("hours", &["00:00", "09:59:59.999999", "10:00", "10:30", "24:00"], Fine),
        ("names", &["a", "A", "b", "c"], Coarse),
        ("sizes", &["0", "1", "-2", "3", "-4"], Coarse),
    ]
};

/// A short range, so that most overlaps are only just so. Now and then a bound is missing.
fn draw_range(bounds: &[&str], random: &mut impl Rng) -> String {
    let lower = random.random_range(0..bounds.len());
    let upper = (lower + random.random_range(0..3)).min(bounds.len() - 1);
    let [lower, upper] =
        [lower, upper].map(|at| if random.random_ratio(1, 12) { "" } else { bounds[at] });
    draw(&format!("$[{lower},{upper}$]"), random)
}

fn draw(pattern: &str, random: &mut impl Rng) -> String {
    let mut pieces = pattern.split('$');
    let mut literal = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let letter = piece.chars().next().expect("a letter follows");
        literal += choices(letter).choose(random).expect("there are choices");
        literal += &piece[1..];
    }
    literal
}

/// One session on each of two members, and what they have found wrong.
struct Trial {
    _group: Group,
    sessions: [Session; 2],
    random: StdRng,
    wrong: Vec<String>,
}

impl Trial {
    fn new() -> Self {
        let group = Group::in_mode(Mode::Optimistic, 3);
        // Temporary objects use up OIDs on one member only.
        group.session(2).run("CREATE TEMP TABLE skew (a text)");
        // Each member numbers these types by itself, as in a database that an older build has made.
        group.members().into_iter().for_each(|id| drop(group.backdoor(id).run(SCHEMA)));
        let oid = |id| group.session(id).number("SELECT 'person'::regtype::oid");
        assert_ne!(oid(1), oid(2));
        let sessions = [1, 2].map(|id| group.synchronized(id));
        Self { _group: group, sessions, random: StdRng::seed_from_u64(1), wrong: Vec::new() }
    }

    /// Asks the index which literals clash, and races up to `races` of those pairs.
    fn check(
        &mut self,
        of_type: &str,
        key: &str,
        literals: &[String],
        races: usize,
        claims: Claims,
    ) {
        let constraint = if key.contains(" WITH ") {
            format!("ALTER TABLE t ADD EXCLUDE USING {key}")
        } else {
            format!("CREATE UNIQUE INDEX ON t ({key})")
        };
        self.sessions[0]
            .run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (v {of_type}); {constraint}"));
        let list = literals.join("$v$, $v$");
        let clashes = self.sessions[0].run(&format!("SELECT clashes(ARRAY[$v${list}$v$])"));

        let pairs = (0..literals.len()).flat_map(|one| (0..one).map(move |other| [one, other]));
        let mut pairs: Vec<_> = pairs.collect();
        pairs.shuffle(&mut self.random);
        // Different spellings come first.
        pairs.sort_by_key(|&[one, other]| literals[one] == literals[other]);
        let (clashing, others): (Vec<_>, Vec<_>) = pairs
            .into_iter()
            .partition(|[one, other]| clashes.contains(&format!("{{{one},{other}}}")));
        assert!(!clashing.is_empty() && !others.is_empty(), "{of_type}, {key}: {literals:?}");

        let spell = |pair: &[usize; 2]| pair.map(|at| literals[at].as_str());
        if let Some(pair) = clashing.iter().take(races).map(spell).find(|&it| self.both_commit(it))
        {
            self.wrong.push(format!("{of_type}, {key}: {pair:?} clash, and both committed"));
        }
        let is_fine = others.iter().take(OTHER_PAIRS_MAX).map(spell).any(|it| self.both_commit(it));
        if is_fine != (claims == Claims::Fine) {
            self.wrong.push(format!("{of_type}, {key}: claims tell values apart: {is_fine}"));
        }
    }

    /// Has two members write these values at once. Neither leaves its row in the table, so only the
    /// claims decide, and not the second member's own index.
    fn both_commit(&self, literals: [&str; 2]) -> bool {
        let [one, other] = literals.map(|it| format!("INSERT INTO t VALUES ({it}); DELETE FROM t"));
        self.sessions[1].run(&format!("BEGIN; {other}"));
        self.sessions[0].run(&one);
        let error = self.sessions[1].try_run("COMMIT").err();
        error.inspect(|error| assert_eq!(error.code, "40001")).is_none()
    }
}

#[test]
fn values_that_an_index_holds_equal_make_the_same_claim() {
    let mut trial = Trial::new();
    for &(of_type, key, pattern, claims) in CASES {
        let literals: Vec<_> = (0..VALUES).map(|_| draw(pattern, &mut trial.random)).collect();
        trial.check(of_type, key, &literals, EQUAL_PAIRS_MAX, claims);
    }
    assert!(trial.wrong.is_empty(), "{}", trial.wrong.join("\n"));
}

#[test]
fn ranges_that_overlap_make_conflicting_claims() {
    let mut trial = Trial::new();
    for &(of_type, bounds, claims) in RANGES {
        let random = &mut trial.random;
        let literal = |_| {
            if !of_type.contains("multi") {
                return format!("'{}'", draw_range(bounds, random));
            }
            let ranges: Vec<_> =
                (0..random.random_range(0..3)).map(|_| draw_range(bounds, random)).collect();
            format!("'{{{}}}'", ranges.join(","))
        };
        let literals: Vec<_> = (0..VALUES).map(literal).collect();
        trial.check(of_type, "gist (v WITH &&)", &literals, OVERLAPPING_PAIRS_MAX, claims);
    }
    let comb = "'{[0,1),[2,3),[4,5),[6,7),[8,9),[10,11)}'";
    let literals = [comb, "'{[0,1)}'", "'{[10,11)}'", "'{[11,12)}'"].map(String::from);
    trial.check(
        "int4multirange",
        "gist (v WITH &&)",
        &literals,
        OVERLAPPING_PAIRS_MAX,
        Claims::Fine,
    );
    assert!(trial.wrong.is_empty(), "{}", trial.wrong.join("\n"));
}

/// The `=` of `citext` ignores the collation, and its index does not. A scan for `=` therefore stops
/// at the dead entry of another spelling, before it reaches the row.
#[test]
fn an_applier_finds_a_row_by_the_order_of_its_index() {
    let group = Group::start(3);
    group.superuser(1).run(SCHEMA);
    let session = group.session(1);
    session.run("CREATE TABLE guest (name citext COLLATE caseless PRIMARY KEY, visits int)");
    session.run("INSERT INTO guest VALUES ('Ren\u{e9}', 1)");
    session.run("UPDATE guest SET name = 'Rene\u{301}'");
    session.run("UPDATE guest SET visits = 2");
    assert_eq!(group.synchronized(2).value("SELECT visits FROM guest"), "2");
    group.assert_identical();
}
