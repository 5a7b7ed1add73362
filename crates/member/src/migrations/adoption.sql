-- The statements that make what the scripts have made like our other objects. It gets their owner, who
-- in an imported database is not the member's role. It joins the extension, so that pg_dump leaves it out.
SELECT format('ALTER %1$s %2$s OWNER TO %3$s; ALTER EXTENSION interlock ADD %1$s %2$s',
              type, identity, $1::text)
FROM pg_temp.made, pg_identify_object(classid, objid, 0)
