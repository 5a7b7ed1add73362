SELECT sum(pass) = 20 * :commits FROM frame;
