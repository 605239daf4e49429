"""With no leader that knows the settings, a fresh page shows the stored plan's. --control leaves all up."""

from watched_port import CONTROL, main


def scenario(port):
    port.begin()
    file = next(file for file in port.data.rglob("*.toml") if 'within = "40ms"' in file.read_text())
    file.write_text(file.read_text().replace('within = "40ms"', 'within = "80ms"'))
    port.ask("apply", file).check_returncode()
    if not CONTROL:
        port.freeze("node0", "node1")
    port.sign_in(3)
    port.await_text("#budgets", "within")
    is_old = "within 40 ms" in port.texts("#budgets")[0]
    return is_old, f"80 ms are in force, and the page shows {'40 ms' if is_old else 'no other'}"


main(scenario)
