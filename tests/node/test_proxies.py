"""The choice of an outbound proxy from the environment."""

import base64

import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.proxies import find_proxy


@pytest.mark.parametrize(
    ("host", "no_proxy", "is_direct"),
    [
        ("coordinator.example", "", False),
        ("coordinator.example", "*", True),
        ("Coordinator.example", "other, COORDINATOR.example", True),
        ("coordinator.example", ".example", True),
        ("coordinator.example", "*.example", True),
        ("coordinator.example", "nator.example,,", False),
        ("coordinator.example", "coordinator.example:8442", True),
        ("coordinator.example", "coordinator.example:443", False),
        ("10.1.2.3", "10.0.0.0/8", True),
        ("11.1.2.3", "10.0.0.0/8,fd00::/8", False),
        ("[fd00::1]", "fd00::/8", True),
        ("[fd00::1]", "[fd00:0::1]:8442", True),
        ("localhost", "", True),
        ("127.0.0.2", "", True),
        ("[::1]", "", True),
    ],
)
def test_exclusions(host, no_proxy, is_direct):
    environment = {"HTTPS_PROXY": "proxy.example:3128", "NO_PROXY": no_proxy}
    proxy = find_proxy(f"https://{host}:8442", environment)
    assert (proxy and proxy.url) == (None if is_direct else "http://proxy.example:3128")


def test_lowercase_variable_has_precedence_and_its_password_stays_out_of_messages():
    environment = {"HTTPS_PROXY": "other", "https_proxy": "http://a%5Cb:s%40cret@[fd00::1]:80/"}
    proxy = find_proxy("https://coordinator.example", environment)
    assert base64.b64decode(proxy.headers["Proxy-Authorization"].split()[1]) == b"a\\b:s@cret"
    assert repr(proxy) == "Proxy(url='http://[fd00::1]:80')"


@pytest.mark.parametrize(
    "setting", ["socks5://a:secret@proxy", "http://a:secret/@proxy", "a:1#secret@proxy", "http://"]
)
def test_unusable_proxy_is_refused_instead_of_bypassed(setting):
    with pytest.raises(InvalidInputError, match="HTTPS_PROXY must be") as error:
        find_proxy("https://coordinator.example", {"HTTPS_PROXY": setting})
    assert "secret" not in str(error.value)
