-- Tollgate Rail's booking tables. Every run starts from new ones.

CREATE TABLE fare (
    service int, class smallint, pence int NOT NULL,
    PRIMARY KEY (service, class));

-- The free space lets a sale update its seat without touching the index.
CREATE TABLE seat (
    service int, seat int, class smallint NOT NULL, supplement int NOT NULL, booking bigint,
    PRIMARY KEY (service, seat)) WITH (fillfactor = 85);

CREATE TABLE booking (
    id bigint PRIMARY KEY, service int NOT NULL, seat int NOT NULL, customer bigint NOT NULL,
    pence int NOT NULL, refunded bool NOT NULL, passenger text NOT NULL, sold_at timestamptz NOT NULL);
CREATE INDEX ON booking (customer);

CREATE TABLE payment (
    id bigint PRIMARY KEY, booking bigint, pence int NOT NULL, reference text NOT NULL);

-- The hot row: a count of sales that all who sell one service must update.
CREATE TABLE seat_map (service int PRIMARY KEY, sold bigint NOT NULL);
INSERT INTO seat_map VALUES (1, 0);

-- The driver writes the time here, to see how old a reader's view is.
CREATE TABLE pulse (id int PRIMARY KEY, micros bigint NOT NULL);
INSERT INTO pulse VALUES (1, 0);

-- A whole sale in one call, hot row included. A member can queue such calls and run them together.
CREATE FUNCTION sell(new_id bigint, wanted_service int, wanted_seat int, buyer bigint, name text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    taken bigint;
    price int;
BEGIN
    UPDATE seat_map SET sold = sold + 1 WHERE service = 1;
    SELECT booking, pence + supplement INTO STRICT taken, price
        FROM seat JOIN fare USING (service, class) WHERE service = wanted_service AND seat = wanted_seat;
    IF taken IS NULL THEN
        UPDATE seat SET booking = new_id WHERE service = wanted_service AND seat = wanted_seat;
        INSERT INTO booking VALUES (new_id, wanted_service, wanted_seat, buyer, price, false, name, now());
        INSERT INTO payment VALUES (new_id, new_id, price, 'PAY-' || new_id);
    ELSE
        UPDATE seat SET booking = NULL WHERE service = wanted_service AND seat = wanted_seat;
        UPDATE booking SET refunded = true WHERE id = taken RETURNING pence INTO STRICT price;
        INSERT INTO payment VALUES (new_id, taken, -price, 'PAY-' || new_id);
    END IF;
END $$;
