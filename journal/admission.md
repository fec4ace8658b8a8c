# Picking frames on the day of their upload

Uploads enter the pool at 00:00 UTC, so a frame of the morning waits for the next day's draw.

An earlier admission splits a day into cohorts, and the opened sums show roughly in which cohort a defect arrived. That shows no site only if
every site uploads the same share of its day into each cohort. The calendars cannot tell: they give the hours of labeling. A plant with
the common shift may still upload once a night, and a defect in the noon cohort then rules it out.

| Option | Verdict |
|---|---|
| Admit before each draw | The cutoff must be a time that every site observes beforehand. With experts on call, every round would also scan new uploads after its tick. |
| Admit every few hours whenever the shifts agree | A wrong assumption would cost the hiding, where a wrong calendar may cost only time. Old logs would also replay to other cohorts. |
| **`admission_hours`, which the members set** | It is refused without common shifts, and has no effect on closed days, or in a week whose closed days differ. Unset, it changes no stored byte. |

A histogram spends in proportion to the time since the last one, and only rounds that draw open one. So rationed teams pay nothing more. Teams on call
pay for one more search among the outliers with each admission, which is 2% of the most novel units' tail budget. The attribution audit was not run with this setting.

Four days in process, with 80,000 units, three uploads a day and two seeds:

| Staffing | `admission_hours` | Hours from an upload at 08:00 to its first pick | Lines of the transcript | Statistics spent, ρ | AP |
|---|---|--:|--:|--:|--:|
| Rationed | Unset | 24 to 27 | 8,110 | 0.114 | 0.67, 0.59 |
| Rationed | 2 | 3 to 6.5 | 8,330 | 0.114 | 0.54, 0.67 |
| On call | Unset | 23 | 7,390 | 0.115 | 0.61, 0.60 |
| On call | 2 | 2 | 7,800 | 0.115 | 0.63, 0.63 |
