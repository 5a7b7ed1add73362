SELECT sum(sold) = :commits AND (SELECT count(*) FROM payment) = :commits FROM seat_map;
