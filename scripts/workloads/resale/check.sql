SELECT sum(resold) = :commits AND (SELECT count(*) FROM trail) = :commits AND (SELECT sum(pence) FROM fan) = 0 AND sum(owner - id) = (SELECT sum(buyer - seller) FROM trail) FROM ticket;
