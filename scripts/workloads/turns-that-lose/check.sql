SELECT sum(drops) = 2 * :commits AND (SELECT count(*) FROM page) = :commits FROM ink;
