# A certificate for browsers ended scraping

**Found by** a model that followed the manual from outside (`browser-certificate-ends-scraping`).

**Cause.** The site's certificate replaced the node's for every caller. The shipped Prometheus settings trust only the federation's authority.

**Fix.** A caller that asks for the name `tagwarden-node` in its handshake is shown the node's certificate.

**Test.** `test_the_browser_really_checks_certificates` also scrapes, and failed before.

**Cost.** A site that put that name in its own certificate must give its scraper `trusted.pem` again.
