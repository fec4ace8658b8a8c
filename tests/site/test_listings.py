"""The work for one page of a listing."""

from unittest import mock

import numpy as np

from fedlabel.services.site.labels import pages
from fedlabel.storage.pool.interface import Frame
from tests.support.protocol import create_alliance


async def test_page_of_picks_reads_no_imported_label():
    alliance = create_alliance()
    await alliance.run_next_round()
    queue = alliance.sites["a"].queue
    expected, _ = await queue.list_assignments(limit=100)
    await queue.import_labels(
        [(Frame(unit, str(unit), np.zeros(8, np.float32)), 0) for unit in range(1, 1501)]
    )
    with mock.patch.object(pages, "decode_page", wraps=pages.decode_page) as decode_page:
        page, cursor = await queue.list_assignments(limit=100)
    assert decode_page.call_count == 1
    while cursor:
        next_page, cursor = await queue.list_assignments(cursor, limit=100)
        page += next_page
    assert [item.assignment_id for item in page] == [item.assignment_id for item in expected] != []
