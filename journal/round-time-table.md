# Where a round's time goes

## Question for a lent machine

At 360M frames and nine sites, how much of a scheduled round is work, and of which kind? The development machine
has a load average above 100 on 32 cores, which would make every site overrun its holds. One idle machine of 32 cores
answers the question.
