# DESIGN-6: One site or one frame stalls the alliance

Found by a comparison of the manual with the requirements. One slow site should not stall every round. One
absent site stalls rounds, and one open frame or reduced team stalls models, possibly for over a week.

**Cause.** Masks cancel only if every site answers. A model waits for all labels of its batch, so that its
content does not show which site was slow.

**Fix.** Open, and no new fix was tried. The operators can suspend or evict the site, or cancel its queue.

**Test.** `tests/protocol/test_design_shortfalls.py` has the expected failure. One test leaves a frame open,
and another cuts off one of four sites.
