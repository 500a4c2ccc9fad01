import contextlib

import pytest
from console.browser import Browser


@pytest.fixture
def browser():
    browser = Browser()
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(browser.driver.quit)
        yield browser
        browser.check_log()
