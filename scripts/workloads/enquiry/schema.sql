CREATE TABLE place (show int, no int, price int NOT NULL, sales int NOT NULL DEFAULT 0, PRIMARY KEY (show, no)) WITH (fillfactor = 80);
CREATE TABLE receipt (id bigint PRIMARY KEY, pence int);
INSERT INTO place SELECT s, n, s + n FROM generate_series(1, 300) s, generate_series(1, 300) n;
CREATE FUNCTION pay(i bigint, p int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO receipt VALUES (i, p); END $$;
CREATE FUNCTION take(s int, n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE place SET sales = sales + 1 WHERE show = s AND no = n; END $$;
