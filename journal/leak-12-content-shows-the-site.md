# LEAK-12: what a model contains can show a defect's site (open)

**Found by** the developers' location audit, and by analysis.

The protocol makes everything that is opened a function of the union of the sites' frames. In each case below,
that union itself depends on the holder, so no change to the barrier or to the masks can help.

| Case | Why it stays |
|---|---|
| A camera's offset | The defect's frames are different frames at another site. Subtracting a site's own mean would make each unit's vector depend on the site's other units, which the accounting forbids. A privately estimated mean would remove only a constant offset, and not a gain. |
| A holiday | A closed site records fewer frames of its defect. Hiding that means discarding the same days at every site, and so their defects. |
| A cancellation or a restore | It takes one known site's labels out of a version. Hiding that means leaving out every site's labels of the batch, which breaks the promise that saved labels enter the next version. |
| A lone joiner or leaver | If the models learn a defect only while one site is a member, they show its holder. Not learning it defeats the purpose. |

Noise for single units cannot cover these, since a defect has hundreds of units. No fix was built.

**Test.** `test_camera_offset_does_not_show_where_a_defect_is` in `tests/audit/test_statistical_audits.py` is an
expected failure. The other three cases have no test.
