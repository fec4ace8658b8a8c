"""Write MiniLM embeddings of WordNet's noun definitions as a labeled Parquet table.

The label is the category that Princeton's lexicographers gave the noun. Debian ships the data as
`wordnet-base`. This needs torch, transformers and pyarrow, so run it in its own environment.

Usage: python embed_wordnet.py /usr/share/wordnet/data.noun wordnet.parquet
"""

import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import torch
from transformers import AutoModel, AutoTokenizer

MODEL_NAME = "sentence-transformers/all-MiniLM-L6-v2"
FEATURE_COUNT = 96
"""The first coordinates of the 384, which are in no particular order."""
FIRST_NOUN_CATEGORY = 3
CATEGORIES = (
    "tops act animal artifact attribute body cognition communication event feeling food group "
    "location motive object person phenomenon plant possession process quantity relation shape "
    "state substance time"
)


def main(noun_path: Path, output_path: Path) -> None:
    rows = [
        (line.split(" | ")[1].split(";")[0].strip(), int(line.split()[1]) - FIRST_NOUN_CATEGORY)
        for line in noun_path.read_text("utf-8").splitlines()
        if not line.startswith(" ")
    ]
    definitions, categories = zip(*sorted(rows, key=lambda row: len(row[0])), strict=True)
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME)
    model = AutoModel.from_pretrained(MODEL_NAME).requires_grad_(False)
    embeddings = []
    for start in range(0, len(definitions), 128):
        texts = list(definitions[start : start + 128])
        tokens = tokenizer(texts, padding=True, truncation=True, max_length=24, return_tensors="pt")
        sums = (model(**tokens).last_hidden_state * tokens["attention_mask"][..., None]).sum(dim=1)
        embeddings.append(torch.nn.functional.normalize(sums)[:, :FEATURE_COUNT])
    features = pa.FixedSizeListArray.from_arrays(
        torch.cat(embeddings).numpy().ravel(), FEATURE_COUNT
    )
    labels = pa.array(CATEGORIES.split()).take(list(categories))
    pq.write_table(pa.table({"features": features, "label": labels}), output_path)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
