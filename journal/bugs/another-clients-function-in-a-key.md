# A unique index took duplicates after another client had read its table

**State:** mended

**Scripts:** none. It was found in attacks on [replay-uses-another-roles-function](replay-uses-another-roles-function.md) and [function-older-than-its-rows](function-older-than-its-rows.md).

**How it showed.** An index and a partition key called a SQL function with an unqualified name in it. A client whose `search_path` found another function of that name only read the tables.
The next 16 clients of that role each stored the same key, and their rows went to the wrong partition. Likewise a domain's check went on using a function that had been replaced,
or one that another client had defined and rolled back, for every new connection.

**Cause.** A backend keeps those expressions with functions inlined, and PostgreSQL never looks at them again. There that ends with the connection. Here the next client inherits it.

**Fix.** `session/inlined.rs` notes the indexes, partitions and domains whose functions a backend has looked up. It forgets them at the end of a transaction that has set the path or the role,
has used such a function with borrowed rights, or has heard of a change to any function, and when a client with another path takes the backend. Domains are forgotten as soon as that news comes.

**Tests.** In `clients::leftovers`: `a_client_does_not_get_keys_that_were_read_under_another_clients_path` and `a_client_does_not_get_a_function_that_has_been_replaced_or_rolled_back`.

**Cost.** An application that has such keys, and sets its path in each transaction, reads their definitions again in each, and plans again. That was not measured. An old connection now follows a replaced function in a domain, which in PostgreSQL it may not.

**Independent attack.** A reader in another time zone did the same to a function with a `timestamptz` literal, and the next client stored a duplicate. The settings by which literals are read now count as the path does, and have the same cost.
The test is `a_client_does_not_get_keys_that_were_read_in_another_clients_time_zone`.
