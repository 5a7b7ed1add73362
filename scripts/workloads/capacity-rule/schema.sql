CREATE TABLE booking (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), train int NOT NULL, passenger int NOT NULL);
CREATE INDEX ON booking (train);
INSERT INTO booking (train, passenger) SELECT train, 0 FROM generate_series(1, 1000) train, generate_series(1, 40 + train % 10);
CREATE TABLE overfilled (train int);
