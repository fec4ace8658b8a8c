"""Makes `python -m fedlabel` equivalent to the `fedlabel` command."""

from fedlabel.cli.main import main

if __name__ == "__main__":
    main()
