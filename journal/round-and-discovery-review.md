# Review of staged rounds, signatures, the index and label events

An independent review of every change since 5dd9495 to what leaves a site, to what a site accepts, and to the accounting. It started from
the code. Unless a row says otherwise, a finding was reproduced on the in-process alliance, with the default holds and a virtual clock.

## Findings

| | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | The barrier tested the tick, but a site could take its label cutoff up to 15 s earlier. A slow answer, so typically a defect, then missed its version. There were four ways: a label step inside a sync request, a prepare request 21 s or more before the tick, a clock 6 s behind, and one store error during staging. | `tests/site/test_staging_deviations.py` | Fixed. The barrier and the cutoff read one local time, and a step that has not waited is refused. |
| 2 | With a draw delayed by 75 s, an erasure replaced the server's caches. Its site held the draw for 2.0 s, and the others for 0.26 s. | The same file | Fixed |
| 3 | After 50,000 imported labels, a label step needed 59 ms of CPU time before its append time of 80 ms. The reply hid a late append, but a request to the other server would not. | CPU time of each request | Fixed. The hold is longer, and a late append counts as an overrun. |
| 4 | Paused imports and erasures resumed 3 s after the tick, in the middle of any round with several label sums. | The same file: 3.0 s against 17.4 s | Fixed |
| 5 | Two imports of one unit in diverged stores were ordered by their random event ids. A restore gave about half of such units the older class. | Two stores, 40 units | Fixed. Imports carry their time. |
| 6 | XEdDSA's nonce was an HMAC of the message. Section 8 of the specification requires a random one, because one fault in a repeated signature yields the key, here the masking key. | Read | Fixed |
| 7 | No attribution audit had run with the index, and its tests prefer clusters that only one site has. | Read. The author's audit then confirmed the leak. | Open as LEAK-41; see below. |
| 8 | An index fit's sum takes seconds if an erasure has voided its prefetch. | Read | Open, in LEAK-5 |
| 9 | A draw with region tests assigns regions to all candidates three times, within an append time of about 0.23 s. | 0.17 s of CPU time for 40,000 candidates and 24 cells, against 0.02 s without tests | Open, in LEAK-5. It has no test, because a virtual clock counts no CPU time. |
| 10 | The time for reading imports counted from the prepare phase, and the read began with the first entry. A standby could draw from the prefetch's view of the pool. Evaluations started 5 s after the tick, whether or not the round had ended. A tested region's units got their stratum's draw probability. | Read | Fixed |

The first tests of finding 1 accepted "no new version" as a safe outcome. When the barrier got its slack, the batch stayed open and they passed
without any label sum. Only their control failed. They now require the version.

The index became the default once its tests were kept inside the class limit. The requirement was a passed attribution audit, and it has none.
Where sites differ in volume or in harmless clusters, the author's single trials gave ρ from 0 to 3.9 against a goal of 0.02, with up to 1.1 in the tests' own
labels. The same settings also fail without the index, at 0.04 to 5.4, so these trials do not show that it is worse. My four trials of them timed out after 330 s.

## Found sound

- **Staging.** A staged chunk is reused only if every column of its accounts is unchanged, so charges and erasures are those of the tick.
  A reused scan omits erased and imported units. The flags that shorten a hold follow from public values and from which server answered.
  An abort followed by a new round cannot move the cutoff before the tested time. The early start changes the budget's day, but a draw waits for the tick.
- **Signatures.** OpenSSL's Ed25519 accepted the signatures of 3,000 random keys, under an independent conversion of the public key.
  A non-canonical scalar, a wrong length and keys of small order are refused. libxeddsa's source clamps the key and hashes the nonce as specified.
  The contexts of steps, sums, snapshots and versions differ. Endorsements count distinct members, and an abort does not waive them. A long sum's
  receipts are unverified, but its entry takes neither its time nor its total from them.
- **Gaussian accounting.** Numerical integration of the privacy loss gave 0.7999δ to 0.8δ at six settings. The abstracts of both cited papers state
  the fully adaptive filter. The slots' effect on all label sums is at most (1 + r)²B in every history, which that filter needs. No added mechanism has other noise.
  An existing federation cannot gain the setting.
- **Slots.** The couplings hold for the search that ignores the picks, and for the limits of groups, including a pick that is itself in excess.
  The union bound covers both length margins at 16 stages. The schedule of turns is decided 15 s before the tick if `frame_seconds` exceeds the lead.
- **The index.** All its sums go through the existing clipped queries, and a fit's step is one cohort charge. Its float32 products are exact, so no region
  depends on other rows. The tested labels' `max_share` stays below the limit of 0.99.
- **Label events.** A claim compares the head that every exclusive append rewrites. A correction keeps its account, and a unit with a published event gets no new one.
  An erasure waits for staged imports, and a restore removes erased bodies before it writes the store. A frame that a second restore moves to the oldest cohort
  cannot overspend, because every query that charges a cohort also charges all newer ones.
- **Admission and budget days.** Without `admission_hours`, the calendar gives the same periods as before. Slots that were finished at midnight lower no
  claim bound, so P2 is unchanged.
- **Draw probabilities and estimates** are in no reply, and no pick or sum reads them.

## Changed assertions

In `tests/faults`, `tests/deployment` and `tests/protocol`, none became weaker beyond these:

| Change | Verdict |
|---|---|
| Retries are compared without their signatures, and with seeded event ids | Necessary. Vectors, charges and all other bytes are still compared. |
| The last slot is finished after its turn and the slack | It now tests both sides of the boundary. |
| One barrier test has 3,000 frames instead of 1,500 | Its assertions are unchanged. Draws now discard more fillers. |

Elsewhere, the test that every reply and retry is held had been deleted, and has a replacement. The test that two overruns in one round count once has none.
The simulated store writes a full label file in 3 s instead of 15 s, and reads it in 2 s instead of 4 s. Real etcd took 2.1 s and 0.7 s at 64 features.
The bound on a draw's discards no longer counts the fillers that picks displace, so it allows about twice as many.
The deleted tests of deferred publication lost their subject, and those of an earlier release's open import moved to `tests/migration`. The site audit's replay is as strict as before.

## Not checked

- Reply times on real hosts. The machine was too loaded, so staged-rounds.md has the only measurements.
- The proofs in the cited papers, the constant of the discrete-to-continuous step, and libxeddsa's compiled wheel against its source.
- The migration of old assignments to events, the coordinator's takeover, and the statistical validity of the estimates.
- Whether the fewer interruption points of the import and reordering tests still cover every write.
- No location or removal audit was completed.

A site reads its clock for the hold of late rounds after a store read, which lets a coordinator test that read's latency. A heartbeat already shows as much, so it stays.
