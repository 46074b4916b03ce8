# Ordinary times and exports were refused

**Found by** a tester who tried troubles that people report of other systems.

**How it showed** `--until` refused `+0100` and `UTC`, and asked for a zone. `put-back` refused an export that PowerShell had saved.

**Cause** One took only RFC 3339, and the other only UTF-8 with a key on each line.

**Fix** A time may have any usual form whose zone is an offset, `Z`, `UTC` or `GMT`. An export is decoded by its byte order mark, and may be as `jq` prints it. An array, a compressed file and a stray summary get their remedy.

**Cost** One more library, `encoding_rs_io`.

**Tests** `reports4-until-with-the-zone-of-strftime`, `reports4-export-saved-by-powershell`, `a_time_is_read_with_any_usual_spelling_of_its_zone`, `a_file_works_as_editors_and_filters_leave_it_or_its_error_names_the_remedy`
