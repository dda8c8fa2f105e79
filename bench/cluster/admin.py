"""A minimal JSON client of the wqkv.v1.Admin service."""

import http.client
import json
import ssl


class AdminError(Exception):
    """A call failed, or the node answered with an error."""


class NodeConnection(http.client.HTTPConnection):
    """Verifies the name that every node certificate has, so that the certificates need not list their hosts."""

    def __init__(self, address, timeout_s, tls_context):
        super().__init__(address, timeout=timeout_s)
        self.tls_context = tls_context

    def connect(self):
        super().connect()
        self.sock = self.tls_context.wrap_socket(self.sock, server_hostname="node.wqkv.internal")


class AdminClient:
    """Keeps one connection per address. Not safe for concurrent use."""

    def __init__(self, certificate_directory, timeout_s=2):
        """certificate_directory contains ca.crt, admin.crt and admin.key; None selects plain HTTP."""
        self.timeout_s = timeout_s
        self.connections = {}
        self.tls_context = None
        if certificate_directory:
            self.tls_context = ssl.create_default_context(cafile=f"{certificate_directory}/ca.crt")
            self.tls_context.load_cert_chain(f"{certificate_directory}/admin.crt", f"{certificate_directory}/admin.key")

    def open_connection(self, address):
        if self.tls_context:
            return NodeConnection(address, self.timeout_s, self.tls_context)
        return http.client.HTTPConnection(address, timeout=self.timeout_s)

    def call_method(self, address, method, request):
        connection = self.connections.pop(address, None) or self.open_connection(address)
        try:
            connection.request("POST", f"/wqkv.v1.Admin/{method}", json.dumps(request), {"Content-Type": "application/json"})
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise AdminError(f"{method} on {address}: {error}") from error
        self.connections[address] = connection
        if response.status != http.HTTPStatus.OK:
            raise AdminError(f"{method} on {address}: {body.decode(errors='replace')}")
        return json.loads(body)
