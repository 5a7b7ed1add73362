# A lock could outlive its backend, after an eviction

**State:** mended

**Scripts:** none. It was found by reading, and the fix is carried over from `b1fc1ab`.

**Cause.** An owner that waited for a lock during its member's eviction kept its count of write sets, which then never fell. So its backend's exit released nothing.

**Fix.** Such an owner is forgotten with the rest, and its request is refused.

**Test.** `a_write_set_from_before_an_eviction_keeps_no_later_lock_of_its_backend`, in `locks/src/proxy.rs`.

**Cost.** None.

**Independent attack.** The test fails once the fix is taken out.
