SELECT sum(reading) + sum(firmware) / 200.0 = :commits AND 10 * sum(firmware) = (SELECT sum(firmware) FROM lamp) FROM meter;
