SELECT sum(sales) = :commits AND (SELECT count(*) FROM receipt) = :commits FROM place;
