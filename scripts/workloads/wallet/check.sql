SELECT sum(1000000 - pence) = 3 * :commits AND (SELECT sum(pence) FROM takings) = 3 * :commits AND (SELECT count(DISTINCT (wallet, balance)) FROM tap) = :commits FROM wallet;
