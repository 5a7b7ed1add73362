SELECT sum(reviews) = :commits FROM patient;
