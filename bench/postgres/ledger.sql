DROP TABLE IF EXISTS record, balance, entry;
-- Room in each page lets an update leave the index alone.
CREATE TABLE record (id bigint NOT NULL, value bytea NOT NULL) WITH (fillfactor = 70);
CREATE TABLE balance (id bigint NOT NULL, total bigint NOT NULL) WITH (fillfactor = 70);
CREATE TABLE entry (id bigint PRIMARY KEY, value bytea NOT NULL);
