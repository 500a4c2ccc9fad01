"""Drives the console in headless Chromium."""

import os
import shutil
from urllib.parse import parse_qsl, urlsplit

from harness.processes import TIMEOUT_SECONDS, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

CHROMIUM_FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1440,1200",
]
# Chromium cancels its pending requests when the host's interfaces or its own verifier change.
LOAD_ERRORS = ["ERR_NETWORK_CHANGED", "ERR_CERT_VERIFIER_CHANGED"]


class Browser:
    """Methods that look for an element wait until it exists."""

    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        # Each test deployment has its own certificate authority.
        options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        service = Service(shutil.which("chromedriver"))
        self.driver = webdriver.Chrome(service=service, options=options)
        self.driver.implicitly_wait(TIMEOUT_SECONDS)
        self.log_entries = []

    def open_console(self, address, fragment="", scheme="http"):
        def load_script():
            self.driver.get("about:blank")
            self.driver.get(f"{scheme}://{address}/#{fragment}")
            entries = self.driver.get_log("browser")
            self.log_entries += entries
            return not any(error in entry["message"] for entry in entries for error in LOAD_ERRORS)

        wait_until(load_script)

    def get_view(self):
        return dict(parse_qsl(urlsplit(self.driver.current_url).fragment))

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def read_attributes(self, selector, name="textContent"):
        """Reads all matches at one instant, without waiting."""
        return self.driver.execute_script(
            "return Array.from(document.querySelectorAll(arguments[0]), e => e[arguments[1]])",
            selector, name)

    def read_rows(self, panel_title):
        return self.driver.execute_script(
            "return Array.from(document.querySelectorAll(arguments[0]),"
            "                  row => Array.from(row.cells, cell => cell.textContent))",
            f'section[aria-label="{panel_title}"] tbody tr')

    def wait_for_text(self, text, selector="body"):
        wait_until(lambda: any(text in content for content in self.read_attributes(selector)))

    def click_control(self, text):
        path = f'(//a | //button | //summary)[starts-with(normalize-space(), "{text}")]'
        self.driver.find_element(By.XPATH, path).click()

    def click_slowly(self, element):
        """Holds the button down as a person does, so that the page can render meanwhile."""
        webdriver.ActionChains(self.driver).click_and_hold(element).pause(0.2).release().perform()

    def find_field(self, label):
        path = f'(//input | //select)[@aria-label = "{label}" or ../span = "{label}"]'
        return self.driver.find_element(By.XPATH, path)

    def select_option(self, label, value):
        Select(self.find_field(label)).select_by_value(value)

    def enter_text(self, label, text):
        self.find_field(label).send_keys(Keys.CONTROL, "a", Keys.NULL, text, Keys.ENTER)

    def press_keys(self, *keys):
        self.driver.switch_to.active_element.send_keys(*keys)

    def read_focus(self, name):
        return self.driver.switch_to.active_element.get_attribute(name)

    def refuse_requests(self, path, status=None, error=None):
        """Answers the page's requests for `path` with a refusal, or stops doing so."""
        self.driver.execute_script(
            "const [path, status, error] = arguments;"
            "window.originalFetch ??= fetch;"
            "window.fetch = async (url, options) => status && url.startsWith(path)"
            "    ? Response.json({error, message: 'refused by the test'}, {status})"
            "    : originalFetch(url, options);", path, status, error)

    def hold_requests(self, path):
        """Delays the page's requests for `path` until release_request()."""
        self.driver.execute_script(
            "const [path] = arguments, originalFetch = fetch;"
            "window.heldRequests = [];"
            "window.fetch = (url, options) => !url.startsWith(path) ? originalFetch(url, options)"
            "    : new Promise(resolve => heldRequests.push(async () => {"
            "        const body = await (await originalFetch(url, options)).json();"
            "        resolve({ok: true, json: async () => body}); }));", path)

    def release_request(self):
        """Answers the oldest held request, and returns when the page has processed that."""
        self.driver.execute_async_script(
            "heldRequests.shift()().then(() => setTimeout(arguments[0], 100))")

    def change_answers(self, path, statement):
        """Runs the JavaScript `statement` on `answer`, for each later response from `path`."""
        self.driver.execute_script(
            "const [path] = arguments, originalFetch = fetch;"
            "window.fetch = async (url, options) => {"
            "  const response = await originalFetch(url, options);"
            "  if (!url.startsWith(path) || !response.ok) return response;"
            f"  const answer = await response.json(); {statement};"
            "  return Response.json(answer); };", path)

    def count_pixel_columns(self, selector, color):
        """Returns the number of a canvas's columns, below its legend, that contain `color`."""
        return self.driver.execute_script(
            "const canvas = document.querySelector(arguments[0]), columns = new Set();"
            # Chromium logs a warning at the second read of one canvas, so each call reads a copy.
            "const copy = new OffscreenCanvas(canvas.width || 1, 1000).getContext('2d');"
            "if (canvas.width && canvas.height) copy.drawImage(canvas, 0, -40);"
            "const {data} = copy.getImageData(0, 0, copy.canvas.width, 1000);"
            "for (let index = 0; index < data.length; index += 4)"
            "  if (data[index + 3] > 128 && arguments[1].every("
            "      (value, offset) => Math.abs(data[index + offset] - value) < 8))"
            "    columns.add(index / 4 % canvas.width);"
            "return columns.size;", selector, color)

    def check_log(self):
        """Fails after an uncaught exception or a violation of the Content-Security-Policy."""
        entries = self.log_entries + self.driver.get_log("browser")
        print(*entries, sep="\n")
        assert [entry for entry in entries if entry["source"] != "network"] == []
