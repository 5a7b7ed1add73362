SELECT count(*) + (SELECT count(*) FROM draft) = 5 * :commits FROM shift;
