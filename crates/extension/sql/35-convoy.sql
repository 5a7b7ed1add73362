-- The gateway calls this between the riders of a convoy.
CREATE FUNCTION interlock.board(sequence_memory bytea) RETURNS bytea
AS 'interlock', 'interlock_board' LANGUAGE c STRICT;

