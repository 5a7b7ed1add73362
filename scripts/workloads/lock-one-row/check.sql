SELECT count(*) = :commits FROM weighing;
