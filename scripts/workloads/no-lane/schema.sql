\ir ../enquiry/schema.sql
