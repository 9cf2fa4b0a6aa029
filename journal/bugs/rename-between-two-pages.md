# A disk that is renamed between two pages of a list is missed, or comes twice (no bug)

The work on the catalogue noted this. It breaks no promise.

Each page is a request of its own, for the names after a given one, and its answer is true when it is given. Every request must see all earlier commands, so the second page must show the rename.
A page from the first one's state would list a name that no disk has. Nor can a node refuse the second page, since the request does not say that there was a first.

A list without `--limit` is of one moment. Nothing in Paddock or its drivers pieces a list of disks together from `after`. The guide now says what pages can miss.
