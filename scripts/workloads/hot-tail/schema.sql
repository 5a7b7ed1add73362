\ir ../hot-step/schema.sql
