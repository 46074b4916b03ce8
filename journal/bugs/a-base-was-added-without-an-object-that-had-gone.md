# A base was added without an object that had gone meanwhile

**Found by** a tester, who deleted an object between two tries of a base.

**How it showed.** The base was reported as added, and `verify` then found an object missing. It could not have been restored.

**Cause.** A base checked the objects that it takes over once, before its first try, and never those that it had sent. Our own sweep deletes neither, but a bucket's rule, an operator or a store that fails can.
That was always possible during an upload. A base that goes on after a failure made it likelier: it now sits out the very outage in which a store may lose objects.

**Fix.** A base lists all its objects before it is added, and fails if one is missing. The next sends what is needed. An object that a listing lacks is asked for by its name first, since a listing may be late.

**Test.** `a_base_is_not_added_if_an_object_has_gone_between_its_tries` fails without the fix.

**Cost.** One more listing for each base, which is about 130 requests at 2 TB.
