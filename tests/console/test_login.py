"""Consoles with TLS and a login."""

import base64
import contextlib
import http.client
import socket
import ssl
import unittest

import harness
from browser import Browser
from local_cluster import start, stop
from sky import CONSOLE_PORTS, WAM, Sky, eventually

USER, PASSWORD = "night", "twenty-characters-é!"


class Login(unittest.TestCase):
    def setUp(self):
        self.sky = sky = self.enterContext(Sky(seconds=60))
        self.certificate, key, logins = (sky.folder / name for name in ("crt", "key", "logins"))
        harness.run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=wam",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key,
                    "-out", self.certificate)
        harness.run("openssl", "passwd", "-6", PASSWORD, out=logins)
        logins.write_text(f"{USER}:{logins.read_text()}")
        harness.run(WAM, "console-login", "day", "--logins", logins, out=sky.folder / "password")
        sky.up()
        sky.cluster.stop()
        self.nodes = [
            start(WAM, "node", "--cluster", sky.cluster.file, "--name", name, "--data", folder,
                  "--console-certificate", self.certificate, "--console-key", key,
                  "--console-logins", logins, log=sky.folder / "nodes.log")
            for name, folder in sky.cluster.folders.items()
        ]
        for node in self.nodes:
            sky.callback(stop, node)
        for port in CONSOLE_PORTS:
            eventually(lambda: self.status("/ready", port=port) == 200, "each node is ready", 60)
        sky.play()

    def status(self, path, port=CONSOLE_PORTS[0], **headers):
        trust = ssl.create_default_context(cafile=self.certificate)
        with contextlib.closing(
            http.client.HTTPSConnection("127.0.0.1", port, context=trust, timeout=5)
        ) as connection:
            connection.request("GET", path, headers=headers)
            return connection.getresponse().status

    def check_the_doors(self):
        login = "Basic " + base64.b64encode(f"{USER}:{PASSWORD}".encode()).decode()
        self.assertEqual(self.status("/metrics"), 401)
        self.assertEqual(self.status("/metrics", Authorization=login), 200)
        made = b"day:" + (self.sky.folder / "password").read_bytes().strip()
        login = "Basic " + base64.b64encode(made).decode()
        self.assertEqual(self.status("/metrics", Authorization=login), 200)
        answers = [self.status("/metrics", CONSOLE_PORTS[2], Authorization=f"Basic {guess}")
                   for guess in range(8)]
        self.assertEqual((answers[0], answers[-1]), (401, 429))
        self.assertEqual(self.status("/health", Padding="x" * 16_400), 431)
        with socket.create_connection(("127.0.0.1", CONSOLE_PORTS[0]), timeout=5) as plain:
            plain.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
            with contextlib.suppress(ConnectionResetError):
                self.assertNotIn(b"HTTP", plain.recv(100))

    def test_one_login_serves_for_every_node(self):
        self.check_the_doors()
        page = Browser(self.sky, "--ignore-certificate-errors")
        page.open(f"https://127.0.0.1:{CONSOLE_PORTS[0]}/")
        for password, answer in (("wrong", "refused"), (PASSWORD, "from n1")):
            page.type("[name=user]", USER)
            page.type("[name=password]", password)
            page.photograph("login")
            page.click("#login button")
            page.await_text("body", answer)
        self.nodes[0].kill()
        page.await_text("#summary", "from n2", seconds=5)
        self.assertEqual(page.errors(), [])


if __name__ == "__main__":
    unittest.main()
