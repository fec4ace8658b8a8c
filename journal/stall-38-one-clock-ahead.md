# STALL-38: one server's clock stopped all models, also after its correction

An independent tester of the core set the clock of the experts' site server a year ahead for a week. Rounds ran
through the other server without a warning, but no model came, also after the clock was corrected.

The barrier counts an answer after the test's time as open, and counts no idle time after it. Only a release
drops those records, and a batch that is 5 days late gets none. A second cause was found by reading: a release that
was received under the wrong clock got a delay of a year, and the batch's next release kept it.

All clocks of a round agree in its prepare phase. A record that was stored before that phase, with a time over
5 minutes after it, therefore has a wrong time. The test now moves its interval before the test's time. Later
records are unchanged, so a coordinator gains nothing by delaying a request. Comparing with the round's time alone
would have allowed that. A release drops the delay of a receipt in the future, and the coordinator logs a wrong
clock that it finds in a prepare phase.

Cost: under such a clock, work between the test's time and the prepare phase counts, as it does under a clock that
is behind. Attendance and response times are not corrected, so a batch can still be late while the clock is wrong.

Tests: `tests/site/test_wrong_clock.py`.
