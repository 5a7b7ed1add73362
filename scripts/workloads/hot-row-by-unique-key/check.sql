SELECT sum(clicks) = :commits FROM link;
