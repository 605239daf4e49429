"""Debian's Chromium, headless. It can resolve no name, so a page that needed the internet would fail."""

import contextlib
import os
import subprocess

from selenium import webdriver
from selenium.common import exceptions
from selenium.webdriver.chrome.service import Service

from rig import Rig, eventually, eventually_equal

MARKUP = '<img src=x onerror="document.title=1">&amp;'


def open_browser(folder):
    """The folder has its home, and gets its downloads."""
    options = webdriver.ChromeOptions()
    for argument in ("--headless=new", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage",
                     "--disable-background-networking", "--disable-component-update",
                     "--window-size=1500,1300", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(argument)
    options.add_experimental_option("prefs", {"download.default_directory": str(folder)})
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    options.accept_insecure_certs = False
    service = Service("/usr/bin/chromedriver", env=os.environ | {"HOME": str(folder / "home")})
    return webdriver.Chrome(service=service, options=options)


class BrowserRig(Rig):
    tls = False  # Nodes have certificates from a site's own authority, which the browser trusts.

    def setUp(self):
        super().setUp()
        if self.tls:
            self.make_site_authority()
        self.browser = open_browser(self.folder)
        self.addCleanup(self.browser.quit)

    def tool(self, command):
        subprocess.run(command.split(), cwd=self.folder, check=True, capture_output=True)

    def make_certificate(self, name, more=""):
        self.tool(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN={name} "
                  f"-keyout {name}.key -out {name}.crt {more}")

    def make_site_authority(self):
        self.make_certificate("site")
        (self.folder / "home/.pki/nssdb").mkdir(parents=True)
        self.tool("certutil -d sql:home/.pki/nssdb -N --empty-password")
        self.tool("certutil -d sql:home/.pki/nssdb -A -t C,, -n site -i site.crt")

    def give_site_certificate(self, name):
        self.make_certificate(name, "-CA site.crt -CAkey site.key -addext subjectAltName=IP:127.0.0.1 "
                                    "-addext basicConstraints=CA:FALSE")
        self.keys.mkdir(parents=True, exist_ok=True)
        file = self.keys / f"web-{name}.pem"
        file.touch(0o600)
        file.write_text("".join((self.folder / f"{name}.{part}").read_text() for part in ("key", "crt")))
        return file

    def run_nodes(self, count, without_site_certificate=()):
        self.plan_nodes(count)
        for node in range(count):
            if self.tls and node not in without_site_certificate:
                self.give_site_certificate(f"node{node}")
            self.run_node(node)
        for process in self.nodes.values():
            eventually("a node", lambda: "ready on" in process.log.read_text())

    def address(self, node):
        return f"{'https' if self.tls else 'http'}://127.0.0.1:{self.ports[node]}/"

    def sign_in(self, node):
        self.browser.get(f"{self.address(node)}#token={self.token()}")

    def become_a_phone(self):
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                     {"width": 375, "height": 667, "deviceScaleFactor": 1, "mobile": True})

    def texts(self, selector):
        """Of the elements that are not hidden."""
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].filter((one) => one.checkVisibility())"
            ".map((one) => one.textContent)", selector)

    def await_text(self, selector, part):
        try:
            eventually(f"{part} in {selector}", lambda: any(part in text for text in self.texts(selector)))
        except AssertionError as error:
            raise AssertionError(f"{error}, which has {self.texts(selector)[:10]}. The browser's log has "
                                 f"{self.browser.get_log('browser')[-5:]}") from None

    def await_texts(self, selector, expected):
        eventually_equal(lambda: self.texts(selector), expected)

    def click(self, selector, part=""):
        """Aims again if a refresh has moved or replaced the element before the click came down."""
        def lands():
            target = self.browser.execute_script("""
                const target = [...document.querySelectorAll(arguments[0])]
                  .find((one) => one.textContent.includes(arguments[1]));
                window.landed = false;
                target?.addEventListener("click", () => { landed = true; });
                return target;
            """, selector, part)
            with contextlib.suppress(exceptions.StaleElementReferenceException,
                                     exceptions.ElementClickInterceptedException,
                                     exceptions.ElementNotInteractableException):
                if target:
                    target.click()
            return self.browser.execute_script("return landed")
        eventually(f"a click on {selector} {part}", lands)

    def record(self, selector):
        """From now on, `recorded` has every text that the element is given."""
        self.browser.execute_script("""
            const element = document.querySelector(arguments[0]);
            window.recorded = [];
            new MutationObserver(() => recorded.push(element.textContent))
              .observe(element, {childList: true});
        """, selector)

    def recorded(self):
        return self.browser.execute_script("return recorded")

    def element(self, selector):
        return self.browser.find_element("css selector", selector)
