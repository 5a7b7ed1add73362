-- What every case begins with. The database's owner runs it.
DROP SCHEMA IF EXISTS shop CASCADE;
CREATE SCHEMA shop;
CREATE DOMAIN shop.amount AS int CHECK (VALUE >= 0);
CREATE DOMAIN shop.code AS varchar(8) NOT NULL DEFAULT 'none' CHECK (VALUE <> 'bad');
CREATE TYPE shop.state AS ENUM ('free', 'held', 'sold');
CREATE SEQUENCE shop.ticket;

CREATE FUNCTION shop.count_of(name text, OUT n bigint) STABLE LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('SELECT count(*) FROM %s', name::regclass) INTO n;
END $$;

CREATE FUNCTION shop.meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_ARGV[0] = 'tell' OR TG_LEVEL = 'STATEMENT' THEN
        RAISE NOTICE '% % by %: % to %', TG_WHEN, TG_OP, current_user, OLD, NEW;
    ELSIF TG_ARGV[0] = 'alter' AND TG_OP <> 'DELETE' THEN
        NEW.a := NEW.a / 2;
    ELSIF coalesce(NEW.id, OLD.id) % 3 = 0 THEN
        IF TG_ARGV[0] = 'skip' THEN RETURN NULL; END IF;
        RAISE 'not this row' USING HINT = 'Try another.';
    END IF;
    IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
    RETURN NEW;
END $$;

CREATE FUNCTION shop.all_rows() RETURNS SETOF text STABLE LANGUAGE plpgsql AS $$
DECLARE name text; BEGIN
    FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'shop' LOOP
        RETURN QUERY EXECUTE format('SELECT %L || r::text FROM ONLY shop.%I r', name, name);
    END LOOP;
END $$;

-- Gives each sequence a position that follows from the rows alone.
CREATE PROCEDURE shop.align_sequences() LANGUAGE plpgsql AS $$
DECLARE counter record; last bigint; BEGIN
    PERFORM setval('shop.ticket', 20);
    FOR counter IN SELECT objid, refobjid::regclass AS owner FROM pg_depend JOIN pg_sequence ON seqrelid = objid
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')
            AND refobjid IN (SELECT oid FROM pg_class WHERE relnamespace = 'shop'::regnamespace)
    LOOP
        EXECUTE format('SELECT max(id) FROM %s WHERE id < 1000', counter.owner) INTO last;
        PERFORM setval(counter.objid, greatest(last, 1));
    END LOOP;
END $$;
