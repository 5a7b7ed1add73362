from django.conf import settings
from django.db import migrations, models


def add_train(apps, editor):
    apps.get_model("box_office", "Train").objects.using(editor.connection.alias).create(name="Dawn")


class Migration(migrations.Migration):
    dependencies = [migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations = [
        migrations.CreateModel(
            "Train",
            [("id", models.AutoField(primary_key=True)), ("title", models.CharField(max_length=20))],
        ),
        migrations.CreateModel(
            "Booking",
            [
                ("id", models.AutoField(primary_key=True)),
                ("train", models.ForeignKey("box_office.Train", models.CASCADE)),
                ("passenger", models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)),
                ("seat", models.IntegerField()),
            ],
        ),
        migrations.RenameField("Train", "title", "name"),
        migrations.RunPython(add_train, migrations.RunPython.noop),
    ]
