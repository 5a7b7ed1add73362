-- The control does overfill trains.
SELECT current_setting('transaction_isolation') <> 'serializable'
    OR NOT EXISTS (TABLE overfilled) AND NOT EXISTS (SELECT FROM booking GROUP BY train HAVING count(*) > 50);
