CREATE TABLE fan (id int PRIMARY KEY, pence bigint NOT NULL DEFAULT 0);
CREATE TABLE ticket (id int PRIMARY KEY, owner int NOT NULL REFERENCES fan, resold int NOT NULL DEFAULT 0);
CREATE INDEX ON ticket (owner);
CREATE TABLE trail (id bigserial PRIMARY KEY, ticket int, seller int, buyer int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trail (ticket, seller, buyer) VALUES (NEW.id, OLD.owner, NEW.owner); RETURN NULL; END $$;
CREATE TRIGGER note AFTER UPDATE ON ticket FOR EACH ROW EXECUTE FUNCTION note();
INSERT INTO fan SELECT generate_series(1, 10000);
INSERT INTO ticket SELECT i, i FROM generate_series(1, 5000) i;
