"""Opens the status page in headless Chromium."""
import json
import os
import re
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from local_cluster import wait_until
from monitoring_support import run_http_process, send_request

MARKUP = "<img/src=x><b>rack</b>"


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "window-size=1440,1000"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def get_text(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)


def wait_for_text(browser, selector, pattern):
    wait_until(lambda: re.search(pattern, get_text(browser, selector)))


def test_page_follows_a_rebalance_and_failures(browser, start_cluster, tmp_path):
    cluster = start_cluster(3)
    for index in range(800):
        (tmp_path / f"file{index}").write_bytes(b"x" * 20000)
    cluster.run("put", "-r", tmp_path, "/data")
    with run_http_process("--config", cluster.client_config, "dashboard", "--listen") as port:
        browser.get(f"http://127.0.0.1:{port}/")
        wait_for_text(browser, "#health", "^healthy")
        wait_for_text(browser, "#totals", r"3 of 3\s+Files\s+800")

        cluster.run("rebalance", "limit", 0.02)
        cluster.add_servers(1)
        wait_for_text(browser, "#rebalance", r"[1-9]\d* of \d+[\s\S]+[1-9][\d.]* KiB/s\s+ETA\s+\d+ (s|min)")
        cluster.run("rebalance", "limit", 0)
        cluster.wait_for_rebalance()
        wait_for_text(browser, "#rebalance-state", "idle")
        file_count = cluster.run_json("status")["servers"][3]["file_count"]
        wait_for_text(browser, ".server:last-child", rf"^3\s+{file_count}$")

        cluster.run("server", "set", 0, "--domain", MARKUP)
        browser.find_element(By.CSS_SELECTOR, ".server").click()
        wait_for_text(browser, "#server-details", re.escape(MARKUP))
        assert not browser.find_elements(By.CSS_SELECTOR, "img, b")

        cluster.wait_for_rebalance()
        cluster.kill_server(3)
        wait_for_text(browser, "#problems", r"SERVER_DOWN.*server 3.*\s+Remedy: Start the server")
        wait_for_text(browser, "#health", "^degraded")
        assert "down" in get_text(browser, ".server:last-child")

        cluster.stop()
        wait_for_text(browser, "#error", "no server answers")
        assert get_text(browser, "#health").startswith("unknown")
        cluster.start()
        wait_for_text(browser, "#health", "^healthy")
        assert not browser.find_element(By.ID, "error").is_displayed()


def test_160_servers_fit_on_one_screen(browser, shared_cluster):
    with run_http_process("--config", shared_cluster.client_config, "dashboard", "--listen") as port:
        # The page receives a real answer that is scaled up.
        data = json.loads(send_request(port, "/status.json")[1])
        server = data["status"]["servers"][0]
        data["status"]["servers"] = [
            {**server, "id": index, "file_count": 24_500_000 if index < 120 else 9_000_000 + 40_000 * index % 900_000,
             "data_bytes": 999 << 30, "state": {17: "down", 18: "removing"}.get(index, "up")} for index in range(160)]
        data["status"].update(healthy=False, problems=[{"code": "SERVER_DOWN", "cause": MARKUP, "remedy": MARKUP}])
        data["rebalance"].update(state="running", moved_file_count=380_000_000, remaining_file_count=420_000_000,
                                 files_per_second=9000, bytes_per_second=9 << 30, eta_seconds=46_666,
                                 unfinished_shard_count=120, blocked_reasons=[MARKUP])
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                {"source": f"window.fetch = async () => Response.json({json.dumps(data)})"})
        browser.get(f"http://127.0.0.1:{port}/")
        wait_for_text(browser, "#totals", "158 of 160")
        assert MARKUP in get_text(browser, "#problems") and MARKUP in get_text(browser, "#blocked-reasons")
        assert not browser.find_elements(By.CSS_SELECTOR, "img, b")
        assert "13.0 h" in get_text(browser, "#rebalance")
        for option in reversed(browser.find_elements(By.CSS_SELECTOR, "#measure option")):
            option.click()
            assert browser.execute_script("""
                return [...document.querySelectorAll('.server')].filter((element) =>
                    element.getBoundingClientRect().bottom <= innerHeight && element.scrollWidth <= element.clientWidth
                ).length""") == 160
        if "HLFS_SCREENSHOT" in os.environ:
            browser.save_screenshot(os.environ["HLFS_SCREENSHOT"])
