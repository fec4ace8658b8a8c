# Label indices and the class names in a file's metadata

**Problem.** Hugging Face `datasets` stores a label as an index, with the class names in the Parquet metadata, and its
image loader sorts those names. An import read the indices in the federation's order, and stored 80 normal packs as a defect.

| Option | Result |
|---|---|
| Refuse all indices | It breaks documented files, which have no names and are right. |
| Refuse a file whose names have another order | The user must convert a file that already states what it means. |
| Replace each index by the file's name for it | Chosen. The name is then matched like any label, so an unknown one refuses the file. |

The same applies to Spark ML's `StringIndexer`, which orders by frequency, and to an encoded `group_id`. Both formats are
tested with metadata that the tests write, not with the libraries. A CSV export has no names, so its indices still mean
the federation's order, and only the check against the model can notice a swap.
