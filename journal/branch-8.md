# branch-8: One unreadable object fills the log

Found by a model tester (part: branch). The store answered each request for one live object with status 500. The check cannot tell that from
an outage, so it releases nothing, and the replacement of the checker discarded its error. Status now keeps that error, with the key, until
the range is recycled. The object is uploaded again only after an operator has deleted it, so the bug is still open.
