-- Lists the commands that leave an adopted cluster with one database, and `template0`.
SELECT format(command, datname)
FROM pg_database, (VALUES (1, 'ALTER DATABASE %I IS_TEMPLATE false'), (2, 'DROP DATABASE %I')) steps (step, command)
WHERE datname NOT IN (current_database(), 'template0') ORDER BY step;

