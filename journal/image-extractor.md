# Features from images

## Problem

Users have image files, and `ingest` took only feature tables. If two sites differ in their model or
its preprocessing, the shared model silently learns nothing useful.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the model runs | In the command, on any machine of the site | In the site server: a ViT takes 0.1 core seconds an image, next to label saves that have 25 ms. |
| What is pinned | The file's hash and the preprocessing, in the federation file and in each exported model | A model name: two exports need not be equal. A hash alone: another value range changes every feature. |
| Parallelism | One image for each run, one thread for each core | Batches: a model may have a fixed batch size, and an image's features should not depend on its neighbors. |
| Frame ids | Relative to the site's image directory, or else absolute | Relative to the argument: `day2/0001.png` would be dropped as a duplicate of `day1/0001.png`. |
| Groups | Each directory below the common parent of the arguments | Always the image's directory: a flat directory would get one label in all. |
| Radiometric scaling | The image's range without dead pixels, or a pinned range | Dividing by 65,535: a 12 K hot spot is 2% of that. Minimum to maximum: one dead pixel does the same. |
| Resizing | The whole image | The model's usual center crop, which hides defects at the edge. |
| Pooling | The mean over tokens, which every architecture has | The class token, which was no better. |

## Results

On the 2,624 solar cells of `elpv-dataset` (Buerhop-Lutz, Deitsch and others), a quarter held out, AP of
the defective class with DINOv2 small:

| Learner | Labels | Token mean | Class token |
|---|---|---|---|
| Logistic regression, no privacy | 532 | 0.900 | 0.899 |
| The same | 1,968 | 0.915 | 0.914 |
| The first private learner with batches, 3 sites, 12 rounds | 532 | 0.32 | |

Chance is 0.34. So the features separate the classes, and that learner failed on a pool of 1,968 units
with 384 features. `simulate` on a table of the same features gave 0.27 with 452 labels, against 0.76
for its random baseline with 1,436, so the image path is not the cause.

The manual exports the default from its publisher's weights. Ready-made ONNX copies of it could not be
downloaded for testing.

## An 8-bit extractor

ONNX Runtime's dynamic quantization of the matrix products, with a scale for each channel, on the solar cells. The differences are paired, with standard errors.

| | Float | 8-bit weights | 7-bit weights (`reduce_range`) |
|---|--:|--:|--:|
| Images a core second, in two runs on a busy host | 5.6, 6.0 | 11.7, 13.3 | 10.4, 12.8 |
| Median relative error of the features | | 8% | 9% |
| Logistic regression on 532 labels, 20 splits | 0.862 | +0.001 ± 0.001 | −0.003 ± 0.001 |
| The same on 1,968 labels | 0.888 | −0.002 ± 0.001 | −0.002 ± 0.001 |
| `simulate` with 3 sites and 24 rounds, 16 seeds | 0.53 | | +0.012 ± 0.017 |

The manual offers the last column. ONNX Runtime recommends it for CPUs without VNNI, where products with full 8-bit weights can saturate, so one hash would give other features at some sites.
No second CPU type was measured. It is not the default, because the loss is small but real, and the float file needs only 3 cores for a site. It is a library call, so there is no command.

## Quality before slots

`benchmarks.storage.images --threads 2` on three sites, with simulated experts and no imported labels, one run each on a busy 8-core machine. These runs precede slots and the index.

| Images | Options | Images a core second | Units | Labels | Held-out AP (chance) |
|---|---|---|---|---|---|
| Solar cells of `elpv-dataset` | `--elpv DIRECTORY` | 6.5 | 1,968 | 481 | 0.81 (0.34) |
| Rendered 16-bit thermal images | `--packs 200 --rounds 6` | 6.5 | 600 | 231 | Cold cell 1.00 (0.17), hot spot 1.00 (0.23) |

Logistic regression without privacy reached 0.90 on 532 labels of the solar cells.

On 31 real FLIR files, 18 were within 0.1 °C of ExifTool with Thermimage's formula at every pixel, and all within 0.56 °C. That formula assumes more absorption by the air than FLIR Tools does.
