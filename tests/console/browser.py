"""Headless Chromium, driven through ChromeDriver."""

import base64
import json
import os
import shutil
import urllib.request
from pathlib import Path
from typing import Any

from sky import LOCAL, SPARE_PORT, Sky, eventually

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1500,1000",
]


class Browser:
    def __init__(self, sky: Sky, *more_flags: str) -> None:
        """It is closed with `sky`."""
        sky.start("chromedriver", f"--port={SPARE_PORT}")
        self._address = f"http://127.0.0.1:{SPARE_PORT}"
        eventually(lambda: bool(self._call("GET", "status")["ready"]), "ChromeDriver starts")
        flags = [*FLAGS, *more_flags, f"--user-data-dir={sky.folder / 'profile'}"]
        if os.geteuid() == 0:
            flags.append("--no-sandbox")  # Chromium will not start as root without it.
        wanted = {
            "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags},
            "goog:loggingPrefs": {"browser": "SEVERE"},
        }
        session = self._call("POST", "session", capabilities={"alwaysMatch": wanted})
        self._address += f"/session/{session['sessionId']}"
        sky.callback(self._call, "DELETE", "")

    def _call(self, method: str, path: str, **body: object) -> Any:
        data = json.dumps(body).encode() if method == "POST" else None
        request = urllib.request.Request(f"{self._address}/{path}".rstrip("/"), data, method=method)
        with LOCAL.open(request, timeout=60) as response:
            return json.load(response)["value"]

    def _act(self, selector: str, action: str, **body: object) -> None:
        def attempt() -> bool:
            found = self._call("POST", "element", using="css selector", value=selector)
            self._call("POST", f"element/{next(iter(found.values()))}/{action}", **body)
            return True

        eventually(attempt, f"{action} on {selector}")

    def open(self, address: str) -> None:
        self._call("POST", "url", url=address)

    def resize(self, width: int, height: int) -> None:
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self._call("POST", "goog/cdp/execute", cmd="Emulation.setDeviceMetricsOverride",
                   params=size)

    def click(self, selector: str) -> None:
        self._act(selector, "click")

    def type(self, selector: str, text: str) -> None:
        self._act(selector, "value", text=text)

    def point_at(self, x: int, y: int) -> None:
        move = {"type": "pointerMove", "x": x, "y": y}
        self._call("POST", "actions", actions=[{"type": "pointer", "id": "m", "actions": [move]}])

    def evaluate(self, expression: str, *arguments: object) -> Any:
        return self._call("POST", "execute/sync", script=f"return {expression}", args=arguments)

    def text(self, selector: str) -> str:
        """What is visible of the first such element."""
        script = "(it => it?.checkVisibility() ? it.innerText : '')(document.querySelector(%s))"
        return str(self.evaluate(script % "arguments[0]", selector))

    def await_text(self, selector: str, text: str, seconds: float = 30) -> None:
        eventually(lambda: text in self.text(selector), f"{text!r} in {selector}", seconds)

    def errors(self) -> list[str]:
        """Exceptions and breaches of the content policy, since the last call."""
        entries = self._call("POST", "se/log", type="browser")
        return [entry["message"] for entry in entries if entry["source"] != "network"]

    def photograph(self, name: str) -> None:
        """Saves a screenshot, if SCREENSHOTS names a folder."""
        if folder := os.environ.get("SCREENSHOTS"):
            image = base64.b64decode(self._call("GET", "screenshot"))
            (Path(folder) / f"{name}.png").write_bytes(image)
