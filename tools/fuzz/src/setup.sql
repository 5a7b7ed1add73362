-- What every round begins with. The database's owner runs it.
CREATE ROLE clerk LOGIN PASSWORD 'fuzz';
CREATE ROLE partner LOGIN PASSWORD 'fuzz';
GRANT clerk, partner TO app;
GRANT CREATE ON DATABASE interlock TO clerk;
GRANT ALL ON SCHEMA public TO PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE app, clerk, partner GRANT ALL ON TABLES TO PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE app, clerk, partner GRANT ALL ON SEQUENCES TO PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE app, clerk, partner GRANT ALL ON SCHEMAS TO PUBLIC;
CREATE EXTENSION btree_gist;

-- The grammar changes the rows in this schema and never its objects, so functions can rely on it.
CREATE SCHEMA fixed;
CREATE TABLE fixed.lookup (id int PRIMARY KEY, a int);
INSERT INTO fixed.lookup SELECT i, i FROM generate_series(0, 9) i;
CREATE TABLE fixed.trail (a int, s text);
CREATE SEQUENCE fixed.counter;
CREATE COLLATION fixed.caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);

-- Text that does not compress, 32 letters a piece.
CREATE FUNCTION fixed.noise(seed int, pieces int) RETURNS text IMMUTABLE LANGUAGE sql
RETURN (SELECT string_agg(md5((seed * 100000 + i)::text), '') FROM generate_series(1, pieces) i);

-- Lets a function that may not write do so all the same.
CREATE FUNCTION fixed.scribble(int) RETURNS int LANGUAGE sql
AS 'INSERT INTO fixed.trail VALUES ($1, pg_backend_pid()) RETURNING a';
