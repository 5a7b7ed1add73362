SELECT (SELECT count(*) FROM basket) = :commits AND sum(sales) = (SELECT count(*) FROM line) AND sum(sales * price) = (SELECT sum(total) FROM basket) FROM place;
