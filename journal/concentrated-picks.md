# Picks that are concentrated at one site (LEAK-41)

## Problem

Harmless outliers or clusters that only one site has can take most of a batch's picks. That site then cuts picks, and the others do not.
A defect there loses first labels, which look like any other pick, and its later picks displace harmless ones. Both show in the label sums.

## Options, by argument

| Option | Verdict |
|---|---|
| Cut only picks that add nothing to any sum | A defect's first picks cannot be told from harmless ones, so they are cut at the same rate. One label fewer is ρ ≈ 0.5. |
| Raise the weight of the picks that a full site keeps | The same as lowering all other sites' weights, and the variance still differs. |
| Let a full site take longer | The barrier then shows the 25 slots that the defect adds. |
| Never direct more picks than one site has slots for | Safe for any data, but 63 picks a batch instead of 458, in every federation |
| Measure the concentration on the pool, before the draw | The pool includes the defect. At 1e-3 beside 1e-2 of harmless outliers, the noise that hides it also hides them. |
| Open each site's count of normal labels, or a sketch of them | It shows a site's count. A sketch's sum of squares rises by only 12% when one of nine sites doubles. |
| **Open one sum of the sites' excess of normal labels, and size the next batch by it** | Only a label tells a harmless pick from a defect, so this signal does not move with the defect. |

Hiding needs a defect's picks to be as likely at the full site as at any other. So either no site cuts, or all thin alike, which needs a public rate.

## The privacy argument

- **ε.** A normal label of a drawn unit adds a constant to one value of the label sum, and pays for it like for any other value. Before the noise, the site replaces that value x
  by max(0, x − t), with a public t. That map is 1-Lipschitz in each value, so no difference between two runs grows, and the couplings of the slots hold unchanged.
- **The site of a defect.** On one public log, the chances of harmless units do not depend on where the defect is. Their counts do only if a site cuts them, which the limit prevents.
  Ordinary frames are not counted, because they rank last and are often displaced. Imports are not counted, because their size would show the importer's threshold.
  Defects that an expert calls normal are counted, but move the sum only at a site that is above its threshold, and by a small part of the noise.
- **What is newly opened** is one total over all sites for the strategy's picks, and one for the tests. It shows that some sites have more harmless picks than their share, and not which.
- **Before the first measurement,** any one site has slots for all directed picks. The tests start in the same way, since they pick other units.
