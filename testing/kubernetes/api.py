"""A small client of Kubernetes' API."""

import http.client
import json
import re
import ssl
import threading
from collections.abc import Iterator
from typing import Any

from processes import HOST, PATIENCE_SECONDS, ControlPlane

Object = dict[str, Any]


class Refused(OSError):
    """An answer that is not a success."""

    def __init__(self, status: int, words: bytes) -> None:
        super().__init__(f"{status} {words[:500].decode(errors='replace')}")
        self.status = status


class Api:
    """Each thread has a connection of its own."""

    def __init__(self, plane: ControlPlane) -> None:
        self.plane, self.local = plane, threading.local()

    def connect(self) -> http.client.HTTPSConnection:
        trust = ssl.create_default_context(cafile=self.plane.certificate)
        return http.client.HTTPSConnection(HOST, self.plane.port, context=trust, timeout=PATIENCE_SECONDS)

    def send(self, connection: http.client.HTTPSConnection, verb: str, path: str, body: Object | None) -> http.client.HTTPResponse:
        kind = "application/merge-patch+json" if verb == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.plane.token}", "Content-Type": kind}
        connection.request(verb, path, json.dumps(body).encode() if body else None, headers)
        response = connection.getresponse()
        if response.status >= 300:
            raise Refused(response.status, response.read())
        return response

    def raw(self, verb: str, path: str, body: Object | None = None) -> bytes:
        connection = vars(self.local).pop("connection", None) or self.connect()
        answer = self.send(connection, verb, path, body).read()
        self.local.connection = connection
        return answer

    def call(self, verb: str, path: str, body: Object | None = None) -> Object:
        answer: Object = json.loads(self.raw(verb, path, body))
        return answer

    def items(self, path: str, query: str = "") -> list[Object]:
        """Lists all objects, page by page if `query` has a limit."""
        page = self.call("GET", f"{path}?{query}")
        items: list[Object] = page["items"]
        while token := page["metadata"].get("continue"):
            page = self.call("GET", f"{path}?{query}&continue={token}")
            items += page["items"]
        return items

    def watch(self, path: str, query: str) -> Iterator[Object]:
        """The watch has begun when this returns."""
        return map(json.loads, self.send(self.connect(), "GET", f"{path}?watch=true&{query}", None))

    def metric(self, name: str, *labels: str) -> float:
        """The sum of the API server's series of this name that have all of `labels`."""
        series = re.findall(rf"^{name}\{{(.*)\}} (\S+)$", self.raw("GET", "/metrics").decode(), re.MULTILINE)
        return sum(float(value) for has, value in series if all(label in has for label in labels))
