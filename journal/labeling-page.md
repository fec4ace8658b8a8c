# A label that the expert meant

Browser trials of the first page gave wrong labels in three ways. A double click labeled the next
frame too (5 of 5, with gaps of 80 to 250 ms). A 16-bit thermal image was a flat rectangle. And on a
tablet the frame scrolled out of view.

## One answer for each press

The page already ignored input while a request ran. The wrong assumption was that this takes long
enough: the next frame was ready after 41 ms, before the second click.

| Option | Outcome |
|---|---|
| Ignore clicks with `event.detail > 1` | Not built for the classes, because it misses keys. It protects the note form. |
| Delay the next frame | Not built. It hides the frame during time in which the expert could look at it. |
| Show the frame at once; accept a class from 500 ms after the last answer and 200 ms after the picture | Chosen. One answer at gaps of 80 and 250 ms, by mouse, touch and keyboard. With both constants at 0, the test fails. |

It limits an expert to two answers a second. The second constant covers a slow image, and a frame
that arrives on an idle page just as a key goes down.

The first note form lost what the expert typed: the second click of a double click on "Other defect"
took the focus from its input.

## A dropped key changes the next one

That guard dropped every key for 500 ms, and said nothing. A quick `Backspace` was lost, so the right key
labeled the next frame. A quick `?` was lost, so the letters of the note labeled seven frames.

| Option | Outcome |
|---|---|
| Buffer all keys and replay them | Not built. It turns a double press into an answer for an unseen frame. |
| Exempt only `Backspace` and `?` | Fixes both reports, but `/` for `?`, `Delete` for `Backspace` and an early class key still shift the keys after them. |
| **Also refuse all keys after a refused one, until a pause of 1 s** | Chosen. In six such sequences at 400 ms a key, nothing wrong is saved. The earlier page saved wrong labels in four. |

`Backspace` could only act at once after the page had stopped being a loop that waits for each save. Each
action now replaces the view synchronously, and answers go through a queue that survives a reload.

## Radiometric images

The test image is a rendered pack of 640×512 samples in centikelvin, with a hot spot of 12 K. It
spans 29,393 to 31,299, which is 9 grey levels in 8 bits. Chromium does not decode TIFF at all. So
the server decodes and the page colors. `experiments/pages/preview_encodings.py` gives these figures.

| Transfer | Size | Encoding CPU | |
|---|---|---|---|
| 8-bit PNG, scaled at the server | 203 kB | 6.9 ms | A change of contrast needs a request, or shows bands. |
| PNG with two byte planes | 491 kB | 13.0 ms | |
| Deflated samples | 390 kB | 11.7 ms | Would save 0.4 s at 5 Mbit/s, and lose above 180 Mbit/s. |
| **Raw samples** | 655 kB | 0 | Experts are on the site's own network. |

| Display range, with two dead pixels | Result |
|---|---|
| Minimum and maximum | 0 to 65,535: flat again. |
| Percentiles 1 and 99 | 29,416 to 30,434: clips 8.6 K of the hot spot, which is what the expert must judge. |
| **Values that fill a 2×2 block** | 29,408 to 31,292. |

A large image is reduced to 1,024 pixels, and loaded in full at the first zoom. A 4× mean leaves 75
of the 1,200 counts of a one-pixel hot spot. Keeping each block's sample that is farthest from its
mean leaves all of them, at the cost of more visible noise.

A 9 MB image never loaded at 5 Mbit/s because the request's timeout, at most 12 s, covered the whole
body. It now limits each gap in the body.

## Time to the next frame

An image adds one request to the save and the claim. Decoding costs the server 4.1 ms of CPU for the
PNG, 1.3 ms for a TIFF, and 130 ms for a 10 MB PNG of 3000×2400. Prefetching is not possible without
a second open claim for each expert, and an abandoned claim is a lost pick.

The target is 100 ms at p95, and these runs do not show it. They shared 8 cores with other work:

| Page | Load average | p50 / p95 in ms, of 50 or 60 frames |
|---|---|---|
| First page, no image (41 / 54 on an idle 32-core machine) | 68 to 83 | 230 / 456 |
| New page: no image, PNG, TIFF | 53 to 83 | 562 / 936, 905 / 1,433, 567 / 841 |
| The same with no preview request for a frame without an image, at a raised priority | 27 to 38 | 117 / 206, 246 / 371, 171 / 345 |

The load differs too much between the rows to credit any gain to that change.

The rules for dead pixels later raised the PNG's decoding to 19 ms of CPU. The browser still may not prefetch,
but the server may: after each preview it decodes the 36 oldest queued frames, from which every claim is
taken. API requests also bypass the service worker now. The machine was never quiet, so only the ratio of the
preview request to the claim request says anything:

| Page | Load average | Claim, p50 | Preview, p50 | Painted, p50 / p95 |
|---|---|---|---|---|
| Before | 31 | 47 ms | 78 ms | 272 / 389 ms |
| Before, at a raised priority | about 32 | 23 ms | 40 ms | 133 / 200 ms |
| Prefetching, at a raised priority | 33 | 37 ms | 34 ms | 194 / 357 ms |
| Prefetching | 11 to 17, three runs | 21 to 26 ms | 15 to 21 ms | 93 to 124 / 162 to 318 ms |

In the browser, reading the form data takes 14 ms, coloring 7 ms, and the paint 12 ms. A raw body would
save a few of them, but change a documented format.

## Polling in a background tab

The barrier counts claims that find the queue empty. Browsers throttle the timers of hidden pages,
so a worker paces the polls, and a Web Lock is held against freezing. The test stops the page's own
timers and checks that a frame still arrives. A tab that is hidden for hours was not tested.

Since the barrier also waits for open frames, a page that claims one for an absent expert stops every
site's model. So a hidden or stopped page now only reads the queue's length. A visible page without input
for five minutes still sends empty claims, but waits for a click when frames are queued. A release between
its two requests can still give it a frame.

## When the page takes a turn, with slots

Slots removed the empty claims, but the times of claims must not depend on what the slots hold.

| Rule for an absent expert | Why it lost or won |
|---|---|
| Five minutes since the last key | An answer is a key, and a blank needs none. Five blanks of 60 s stop the page of an expert who is present, and five frames do not. |
| A prompt every five minutes, which answers do not reset | After the expert has left, the page runs through blanks until the prompt, but stops at the first frame. The number of turns shows the slots. |
| One input for each turn: the answer, or `Enter` for a blank (chosen) | The page stops after exactly one more turn, whatever it holds. It costs a key press in each blank's countdown. |

The page could not tell a blank from an early claim, since both were 503 with `turn_seconds`, so the problem document got `is_blank`.
The count of remaining turns first stood above the classes, where it pushed the last of 16 answers off a tablet's screen. It is now in the header.
