# The disk that stayed behind when a member moved voted at once, and a sale was lost

**State:** mended

**Scripts:** none.

**How it showed.** A member moves to another machine, and acknowledges a sale with one other member. The old machine, which has stayed up, is started again while that other is down.

**Cause.** The old disk matches the old witness. This was thought to be beyond cure, but the member started as a suspect in its new place, and the others saw that.

**Fix.** Each start as a suspect begins a higher generation. Members store the highest that they know of each other, and pass them on in every greeting. One that
hears of a higher generation of itself listens to nothing from that caller, marks its log as incomplete, and opens it again.

**Test.** `faults::forks::a_disk_that_stayed_behind_when_its_member_moved_does_not_vote`.

**Cost.** The protocol between members is of version 8. A small file, `generations`, is flushed whenever a member has started as a suspect.

**Limit.** It takes one member of the old disk's quorum that has been greeted since the move, by the moved member or by one that knew of it. [The rest is open](machine-goes-back-with-its-memory.md).

**Independent attack.** By reading only: a missing file, a clock that is behind, and a caller that hears only its own connections. Nothing was found beyond the limit above.
