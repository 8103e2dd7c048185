# An export failed if the job replaced its snapshot meanwhile

Findings: `export_while_generation_is_removed`. Found by the tester of the operator's tools, a model.

## Symptom

A slow export ended with a missing part, and advised to remove a manifest.

## Cause

Each block opened its part again, which the job had removed after two more snapshots.

## Fix

The export keeps up to 1,000 parts open. Beyond that, and on a network file system whose server drops a
removed file, it can still fail; if the part is missing and the manifest is gone too, it says that the
snapshot was removed.

## Test

`Export.OpenGenerationSurvivesItsRemoval`, and the script.
