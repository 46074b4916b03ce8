# Plans for open bugs

These notes are model-labelled. They come from reading the code, and are untried unless they say otherwise. [KNOWN-ISSUES.md](../KNOWN-ISSUES.md) has the bugs.

## Histories


## Clients

- **A lease that ends in parts, and kept values,** both need a revision that is larger than one log entry. A lease's keys form no range, so hiding them with one row would change every read, count and watch.
  Removing the attachments in later entries would only double the number of keys, and more of them would lose their history.
- **A watch from the present is "compacted".** Three tries with a return or a new disk in an idle cluster did not show it. The checkpoint must be of the very last entry. A transfer would have to bring that entry too.
