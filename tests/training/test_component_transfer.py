"""An encoder fit on an empty pool can add outlier columns and leave the projection unchanged."""

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.components import create_components
from fedlabel.learning.training.encoder_fitting import create_encoder_fit
from fedlabel.learning.training.transfer import transfer_components


def test_components_follow_the_width_of_an_embedding_with_the_same_projection():
    old = create_encoder_fit(2).draft
    new = replace(old, outlier_thresholds=(2.0, 3.0))
    components = transfer_components(create_components(old, np.array([1])), old, new)
    assert len(components.weights) == new.output_count > old.output_count
