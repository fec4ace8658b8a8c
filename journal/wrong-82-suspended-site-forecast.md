# WRONG-82: a suspended site announced frames and models

**Found by** an independent tester of the clients. Its status forecast the next frames and model, and `model export` said
that the latest version had not reached the site *yet* (W7).

**Cause.** Neither read the site's departure.

**Fix.** Both name the suspension, and the error names the version to export. `/v1/models/latest` still gives 503, because
it must not return an older version than another site has (V1).

**Cost.** One more store read for these requests at a suspended site.

**Test.** `test_suspended_site_names_its_suspension_instead_of_announcing_a_model` failed without the fix.
