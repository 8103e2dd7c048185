# An upgrade made the resume of a Python job unverified

Finding: `upgrade_makes_python_resume_unverified`. Found by the tester of the operator's tools (a model).

**Symptom.** The stored runtime reported that a module of the package `tidemark` had changed.

**Cause.** The package imports some modules after it has loaded the library, so they counted as the job's inputs.

**Fix.** The installed package is exempt, since an image has its code. Importing it all before the library would load NumPy before each restore.

**Cost.** None.

**Test.** The script.
