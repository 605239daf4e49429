"""Debian's Chromium, headless. It can resolve no name, so a page that needed the internet would fail."""

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from rig import Rig, eventually

MARKUP = '<img src=x onerror="document.title=1">&amp;'


def open_browser(downloads):
    options = webdriver.ChromeOptions()
    for argument in ("--headless=new", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage",
                     "--window-size=1500,1300", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(argument)
    options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


class BrowserRig(Rig):
    def setUp(self):
        super().setUp()
        self.browser = open_browser(self.folder)
        self.addCleanup(self.browser.quit)

    def texts(self, selector):
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((one) => one.textContent)", selector)

    def await_text(self, selector, part):
        eventually(f"{part} in {selector}", lambda: any(part in text for text in self.texts(selector)))

    def element(self, selector):
        return self.browser.find_element("css selector", selector)
