"""Which nodes are revoked. One node's word is not enough, since a revoked one would keep quiet about itself."""

from typing import Any, NamedTuple


class Identity(NamedTuple):
    name: str
    serial: int
    basis: int

    @classmethod
    def of(cls, certificate: Any) -> "Identity":
        subject = dict(attribute for part in certificate["subject"] for attribute in part)
        serial = int(certificate["serialNumber"][-16:], 16)
        return cls(subject["commonName"], serial, int(subject.get("generationQualifier", 0)))


class Revocation(NamedTuple):
    name: str
    through: int
    min_basis: int

    def covers(self, node: Identity) -> bool:
        return node.name == self.name and (node.serial <= self.through or node.basis < self.min_basis)


def of_nodes(known: dict[str, Any]) -> frozenset[Revocation]:
    """Takes a node's answer to `GET /self/credentials`."""
    return frozenset(
        Revocation(it["name"], it["through"], known["min_bases"].get(f"node/{it['name']}", 0))
        for it in known["revocations"]
        if it["role"] == "node" and it["through"] is not None
    )
