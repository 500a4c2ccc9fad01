"""A minimal HTTPS client for a cluster's nodes and etcd members."""

import http.client
import random
import ssl


class HttpsClient:
    """Keeps a connection to one of `addresses`, and tries another after a failure."""

    def __init__(self, addresses: list[str], context: ssl.SSLContext, headers: dict[str, str]):
        self.connections = [http.client.HTTPSConnection(address, timeout=3, context=context)
                            for address in random.sample(addresses, len(addresses))]
        self.headers = headers

    def fetch_body(self, path: str, body: str | None = None) -> str:
        """Returns an empty string unless the status is 200."""
        connection = self.connections[0]
        try:
            connection.request("GET" if body is None else "POST", path, body, self.headers)
            response = connection.getresponse()
            text = response.read().decode()
            return text if response.status == 200 else ""
        except (OSError, http.client.HTTPException):
            connection.close()
            random.shuffle(self.connections)
            return ""
