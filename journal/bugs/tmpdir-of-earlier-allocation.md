# Resumed ranks lacked their TMPDIR

Finding: `resume_lacks_tmpdir_of_earlier_allocation`. Found by the tester of a user's workflows (a model).

**Symptom.** Where root creates a TMPDIR for each allocation, each use of it failed after a resume, without a message. With a file in it, the job could not resume.

**Cause.** The program has the path in its memory, and the user cannot create it again.

**Fix.** A node whose user could not create TMPDIR again gives its ranks symbolic links in `/tmp`. A restore that cannot create the old directory rebuilds it in the present TMPDIR, and
directs the link there. Paths in the image and the log are translated. A rank that uses a location which no longer exists is unverified. Translating the paths of calls would not
have covered subprocesses, and a real directory in `/tmp` would have moved the files to a disk that the site has avoided.

**Limit.** With a separate TMPDIR on each host, 18 of 20 jobs of the contract rows on `$TMPDIR` were exact. The other two resolve the link, one through SQLite, and lose the rank as before.

**Cost.** One more directory in `/tmp` on such hosts.

**Test.** The script, and `resume_moves_files_of_tmpdir`.
