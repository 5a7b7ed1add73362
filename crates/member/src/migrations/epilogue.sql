-- By this label a replay knows what its statement's origin lacked. See `replay/origin_format.rs` in the extension.
INSERT INTO pg_seclabel SELECT objid, classid, 0, 'interlock', ':format' FROM pg_temp.made;

DROP VIEW pg_temp.made, pg_temp.object;

DROP TABLE pg_temp.former_object;

UPDATE pg_default_acl SET defaclrole = current_user::regrole WHERE defaclrole = 0;
