# Refusing an import that contradicts the model

## Problem

An import enters the next version whole, so swapped classes harm every site. A correct file must still
pass when the model is young, or has not learned one of its classes.

## Options

`python -m benchmarks.lifecycle.import_guard` draws files of 400 normal rows and 40 of each defect, with
2% errors, for every version and site of the runs in `site-quality.md`. It swaps each pair of classes
whose test AP is at least 0.7.

| Rule, on six scenarios | Correct files refused, of 288 | Swaps refused, of 136 |
|---|---|---|
| Most rows of two classes get each other's name with probability 0.5 | 0 | 47 |
| The same at 0.2 | 0 | 110 |
| The same at 0.05 | 0 | 128 |
| **Each class's probability ranks the other's rows first, with AP 0.6** | 0 | 136 |
| The same with AP 0.8 | 0 | 128 |
| **A class that the model recognizes in the site's labels gets under 5% in the file** | 0 | 21 |

The first design used probabilities. It passed its test on balanced data, but a model of rare defects
ranks them well long before it gives them 0.5. It also refused a known class as soon as half of its rows
were missed, and so refused 14 correct files: picked labels are easier than a class's typical frame.

The two bold rules are combined. The second covers a file of one wrongly named class, where ranks say
nothing.

On five later scenarios the guard refused 0 of 280 correct files and 250 of 296 swaps. The misses are in
letter (30 of 200), thermal (15 of 48) and letter_rare (1 of 40). The likely cause is that a class can
have AP 0.7 among normal frames and still be confused with other defects, which dominate such a file.
That was not confirmed, and lower thresholds were not measured on these scenarios.
