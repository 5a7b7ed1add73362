CREATE TABLE place (show int, no int, price int NOT NULL, sales int NOT NULL DEFAULT 0, PRIMARY KEY (show, no));
CREATE TABLE basket (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, buyer int NOT NULL, total int NOT NULL, at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON basket (buyer);
CREATE TABLE line (basket bigint REFERENCES basket, show int, no int, PRIMARY KEY (basket, no), FOREIGN KEY (show, no) REFERENCES place);
INSERT INTO place SELECT s, n, 10 + n % 7 FROM generate_series(1, 100) s, generate_series(1, 300) n;
