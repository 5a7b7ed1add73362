# A member that was three links from the leader stayed out of service

**State:** mended

**Scripts:** none

**Found by** the work on [relays](several-cuts-leave-a-member-out.md) (K58).

**How it showed.** Six members each reached only their neighbors. Whoever led, one end refused its clients.

**Cause.** A relay had to reach both ends directly.

**Fix.** A member reaches its relay as it reaches any other, if need be through a nearer relay (`peer/src/net/relay.rs`). The two ends then need different relays, and are offered the same ones in turn. So each
tries a relay before it takes it, and keeps one that works.

**Options.** If a relay used its own relays, two of them could pass a connection back and forth without end.

**Test.** `faults::slow_members::all_members_of_a_chain_of_six_serve`.

**Cost.** No message changes. Each further link takes another 5 s or more to bridge, and adds a layer of TLS.
