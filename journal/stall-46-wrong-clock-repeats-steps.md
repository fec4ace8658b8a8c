# STALL-46: one wrong clock made the coordinator send each step twice

- **Found by** a fault run with the default reply holds (seed 32), in which a round took 79 s.
- **Symptom.** From the moment that one site server's clock was wrong, every site answered every step twice.
- **Cause.** The coordinator asks again if the replies' times differ by over 10 s, so that the entry's time is recent.
  It also did so for a learner's sums, whose entries take no time from the replies. Each repetition is held again.
  One site's overrun of the first label step had the same effect.
- **Fix.** A learner's step is not repeated for its times.
- **Cost.** None. The barrier and the reservation, which are held for under 2 s each, are still repeated once.
- **Test.** `test_clock_that_goes_wrong_during_a_round_repeats_no_learner_step`.
