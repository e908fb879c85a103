# known-26: format 2 archives one object for each round trip

Recorded in `archive-pipeline.md`, from a calculation. It was not reproduced.

Release 0.2 reports an object without its index key as lost, so index writes must stay serial while a log can return to that release. A higher
load gets `log_full`, and loses nothing. `rwal upgrade` removes the limit, and `docs/archive.md` states it. That is no bug.
