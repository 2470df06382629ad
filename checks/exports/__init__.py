"""The main job on the files that drivers really bring."""
