CREATE TABLE wallet (id int PRIMARY KEY, pence bigint NOT NULL CHECK (pence >= 0));
CREATE TABLE tap (request uuid PRIMARY KEY DEFAULT gen_random_uuid(), wallet int NOT NULL REFERENCES wallet, balance bigint NOT NULL, detail jsonb);
CREATE TABLE takings (gate int, day date, pence bigint NOT NULL, PRIMARY KEY (gate, day));
INSERT INTO wallet SELECT generate_series(1, 30000), 1000000;
