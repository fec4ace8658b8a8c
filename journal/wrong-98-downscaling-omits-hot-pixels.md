# WRONG-98: In small windows, the labeling page omits single hot pixels

Found by an independent tester of the clients, in screenshots of headless Chromium at device scale factor 1. Of 48 single
pixels of 90 °C on 25 °C, 12 were invisible with a 1024×768 image in a 1280×590 window, and 19 with a 1536×2048 image in a
1366×650 window. A 640×512 image lost none, nor did any image in a 2560×1400 window. The server's preview has all 48.

**Cause.** `services/site/pages/picture.js` requests a preview of 1,024 pixels whatever the window's size, and `picture.css`
lets the browser downscale the canvas. Below about half size, its bilinear filter skips source pixels.

**Fix.** The page reduces the samples to the canvas's size in device pixels, with the server's block rule, whenever that
size changes. The browser then never shrinks the canvas. A smaller preview from the server would need no second copy of the
rule, but a request for each resize and zoom. A color picture has no hottest sample, and is averaged.
`test_small_window_shows_every_hot_pixel_of_a_large_image` counts the 48 pixels in screenshots of three window sizes.
