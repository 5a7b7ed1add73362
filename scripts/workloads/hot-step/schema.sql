CREATE TABLE seat_map (service int PRIMARY KEY, sold bigint NOT NULL DEFAULT 0) WITH (fillfactor = 10);
CREATE TABLE payment (id bigint PRIMARY KEY, pence int);
INSERT INTO seat_map SELECT generate_series(1, 1000);
