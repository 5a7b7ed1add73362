SELECT sum(litres) = 12 * :commits FROM valve;
