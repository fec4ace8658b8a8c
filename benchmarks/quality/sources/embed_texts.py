"""Write MiniLM embeddings of short texts as a labeled Parquet table.

`wordnet` reads noun definitions, labeled with the category that Princeton's lexicographers gave the
noun. Debian ships them as `wordnet-base`. `packages` reads the descriptions in Debian's package
index, labeled with their section. This needs torch, transformers and pyarrow, so run it in its own
environment.

Usage: python embed_texts.py wordnet /usr/share/wordnet/data.noun wordnet.parquet
       python embed_texts.py packages <(apt-cache dumpavail) packages.parquet
"""

import sys
from email.parser import HeaderParser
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


def parse_definitions(content: str) -> list[tuple[str, str]]:
    names = CATEGORIES.split()
    return [
        (
            line.split(" | ")[1].split(";")[0].strip(),
            names[int(line.split()[1]) - FIRST_NOUN_CATEGORY],
        )
        for line in content.splitlines()
        if not line.startswith(" ")
    ]


def parse_packages(content: str) -> list[tuple[str, str]]:
    """Return each distinct description once."""
    packages = map(HeaderParser().parsestr, content.strip().split("\n\n"))
    return list({package["Description"]: package["Section"] for package in packages}.items())


def main(source_name: str, input_path: str, output_path: str) -> None:
    parse_rows = {"wordnet": parse_definitions, "packages": parse_packages}[source_name]
    rows = parse_rows(Path(input_path).read_text("utf-8"))
    texts, labels = zip(*sorted(rows, key=lambda row: len(row[0])), strict=True)
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME)
    model = AutoModel.from_pretrained(MODEL_NAME).requires_grad_(False).bfloat16()
    embeddings = []
    for start in range(0, len(texts), 128):
        batch = list(texts[start : start + 128])
        tokens = tokenizer(batch, padding=True, truncation=True, max_length=24, return_tensors="pt")
        states = model(**tokens).last_hidden_state.float()
        sums = (states * tokens["attention_mask"][..., None]).sum(dim=1)
        embeddings.append(torch.nn.functional.normalize(sums)[:, :FEATURE_COUNT])
    features = pa.FixedSizeListArray.from_arrays(
        torch.cat(embeddings).numpy().ravel(), FEATURE_COUNT
    )
    pq.write_table(pa.table({"features": features, "label": labels}), output_path)


if __name__ == "__main__":
    main(*sys.argv[1:])
