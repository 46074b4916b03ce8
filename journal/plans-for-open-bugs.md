# Plans for open bugs

These notes are model-labelled. They come from reading the code, and are untried unless they say otherwise. [KNOWN-ISSUES.md](../KNOWN-ISSUES.md) has the bugs.

## Histories

- **A holder drops a commit that it had not saved.** Saving the identity more often only narrows the 2.1 s, and stalls appends. The ack mark's block could carry the commit for free, with one more write when the log falls idle. The last round trip would remain.
- **Two leaders in one promotion.** A confirmed third that does not know of its promotion holds only entries that open terms, since a write follows that commit. So `awaited_third` could ignore it. The model has no such entries, and needs them first.
- **One clock jumps.** With two of five down, two sound members and one whose clock jumped see just what two restored members and a sound one do. Disbelieving one peer would lose that protection.

## Clients

- **A lease that ends in parts, and kept values,** both need a revision that is larger than one log entry. A lease's keys form no range, so hiding them with one row would change every read, count and watch.
  Removing the attachments in later entries would only double the number of keys, and more of them would lose their history.
- **A watch from the present is "compacted".** Three tries with a return or a new disk in an idle cluster did not show it. The checkpoint must be of the very last entry. A transfer would have to bring that entry too.
