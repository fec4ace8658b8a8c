# LEAK-20: the review page kept showing an erased frame

- **Found by** an independent tester of the clients.
- **Symptom.** An open `/review` page showed the image and the ids of a frame after its erasure.
- **Cause.** The periodic refresh updated only the history of the open frame.
- **Fix.** The refresh removes an erased frame from the detail panels and the search results.
- **Cost.** None.
- **Test.** `test_review_page_removes_an_erased_frame`, in Chromium.
