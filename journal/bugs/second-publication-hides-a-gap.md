# A subscriber of two publications skips the sales made while one was made again

**State:** open

**Scripts:** `second-publication-hides-a-gap.py`

**Found by** an independent test of the feed.

**How it shows.** One of its publications is dropped, and later created again. The sales in between never arrive, and later ones do. PostgreSQL 15 stops with an error. 0.2.0 skips them too.

**Cause.** [The reader](feed-describes-a-commit-as-of-another-moment.md) takes a publication that is younger than a change for one that the subscriber has newly added, if any of its others existed then.

**Fix.** None has been tried. To fail at every younger publication would stop a busy subscriber for good at `ADD PUBLICATION`. Left to try: the slot remembers the names under which it has been read.

**Test.** `open::feed::a_consumer_of_two_publications_skips_no_sale_while_one_is_made_again`.
