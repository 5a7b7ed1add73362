SELECT sum(points) BETWEEN :commits AND 6 * :commits FROM scoreboard;
