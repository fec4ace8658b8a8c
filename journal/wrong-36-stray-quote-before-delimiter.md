# WRONG-36: a stray quote still hid rows if its cell had a delimiter

- **Found by** an independent tester of the clients.
- **Symptom.** 20 of 100 labels were imported, with exit status 0.
- **Cause.** The fix of WRONG-2 expected the first line to have exactly the header's number of delimiters.
- **Fix.** It may have more.
- **Cost.** A few more values with line endings are refused as ambiguous.
- **Test.** `test_stray_quote_before_a_delimiter_refuses_the_file`.
